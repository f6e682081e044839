"""The cursor of a table that was renamed into another's place gets 55T04 at a node that has yet to hear of the renames.

Class: promise
Promise: docs/change-feed.md: a cursor "holds on any connection, at any node and at any copy. A node that has not got as far gives no rows until it has".
Cause: a rename takes no serial, so `is_before` (crates/sql/src/catalog/history_start.rs) takes the cursor's history for an earlier one.
Right outcome: no rows. The table's cursor from before the renames still holds, and that of the replaced table does not.
"""

from _limits import becomes
from defaults import attempt, cluster, connect_node, leader, not_staged, sql, tidemark, verdict


def cursor(connection, table):
    return sql(connection, f"SELECT tidemark.feed_cursor('{table}', 'A')")[0][0]


with cluster("[sites]\nA = 3\n") as (folder, sites):
    nodes = sites["A"]["nodes"]
    leading = leader(folder, "A", nodes)
    follower = next(it for it in nodes if it != leading)
    ahead, behind = connect_node(sites["A"], leading), connect_node(sites["A"], follower)
    sql(
        ahead,
        "CREATE TABLE new_plans (id bigint PRIMARY KEY); CREATE TABLE plans (id int PRIMARY KEY); INSERT INTO plans VALUES (1)",
    )
    becomes(lambda: attempt(behind, "SELECT id FROM plans") == [(1,)], 30) or not_staged("the follower lacks the row")
    tidemark(folder, "fault", "partition", follower["name"], "rest").check_returncode()
    replaced, earlier = cursor(ahead, "plans"), cursor(ahead, "new_plans")
    sql(ahead, "ALTER TABLE plans RENAME TO old_plans; ALTER TABLE new_plans RENAME TO plans")
    asked = (behind, cursor(ahead, "plans")), (ahead, earlier), (ahead, replaced)
    answers = [attempt(node, f"SELECT seq FROM tidemark.changes('plans', 'A', '{it}'::text, 10)") for node, it in asked]
verdict([it or None for it in answers] != [None, None, "55T04"], f"the new, the earlier and the replaced cursor got {answers}")
