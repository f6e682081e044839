"""The cursor of an empty table that has replaced another gets 55T04 at a node that still has the old table.

Class: promise
Promise: C167, a cursor "holds on any connection, node and copy; a node not yet that far gives no rows until it is".
Cause: `resolve` (crates/sql/src/run/feed.rs). A cursor does not say whether its history is the earlier or the later one.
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
    answer = answer_after("DROP TABLE plans; CREATE TABLE plans (id int PRIMARY KEY)")
verdict(bool(answer), f"a cut-off follower answered the new table's cursor with {answer}")
