"""A cursor that was taken after a change of columns gets 55T04, "not from this history", at a node that has not got that far.

Class: wrong
Promise: C167, a cursor "holds on any connection, node and copy; a node not yet that far gives no rows until it is". 55T04 makes a consumer start again.
Cause: b59bf56e. `end_feed_cursors` changes the table's part of a cursor, and crates/sql/src/run/feed.rs refuses any that differs from the
schema at the read's position, without asking whether the cursor is the newer of the two. d253b174 gives no rows.
Right outcome: no rows.
"""

from _limits import becomes
from defaults import attempt, cluster, connect_node, leader, not_staged, sql, tidemark, verdict


def answer_after(text):
    sql(ahead, text)
    cursor = sql(ahead, "SELECT tidemark.feed_cursor('plans', 'A')")[0][0]
    return attempt(behind, f"SELECT seq FROM tidemark.changes('plans', 'A', '{cursor}'::text, 10)")


with cluster("[sites]\nA = 3\n", "--memory", "256") as (folder, sites):
    nodes = sites["A"]["nodes"]
    leading = leader(folder, "A", nodes)
    follower = next(it for it in nodes if it != leading)
    ahead, behind = connect_node(sites["A"], leading), connect_node(sites["A"], follower)
    sql(ahead, "CREATE TABLE plans (id int PRIMARY KEY, note text); INSERT INTO plans VALUES (1)")
    becomes(lambda: attempt(behind, "SELECT id FROM plans") == [(1,)], 30) or not_staged("the follower lacks the row")
    tidemark(folder, "fault", "partition", follower["name"], "rest").check_returncode()
    texts = ["SELECT 1", "ALTER TABLE plans DROP note", "ALTER TABLE plans ADD fee int DEFAULT 1; INSERT INTO plans VALUES (2)"]
    answers = {it: answer_after(it) for it in [*texts, "TRUNCATE plans"]}
verdict(any(answers.values()), f"a cut-off follower's answers to newer cursors: {answers}")
