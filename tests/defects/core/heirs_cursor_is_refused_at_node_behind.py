"""A cursor that was taken after a port's retirement gets 55T04 at a node that has not heard of that.

Class: promise
Promise: C167, a cursor "holds on any connection, node and copy; a node not yet that far gives no rows until it is".
Cause: a loss begins another history, and the node took every other history of the same table for an earlier one.
Right outcome: no rows. A cursor from before the loss is refused where that is known.
"""

from _limits import becomes
from _takeover import fault, patiently, take_over
from defaults import attempt, cluster, connect_node, leader, not_staged, sql, verdict

CURSOR = "SELECT tidemark.feed_cursor('slots', 'B')"
CHANGES = "SELECT seq FROM tidemark.changes('slots', 'B', '{}'::text, 10)"

with cluster('[sites]\nA = 3\nB = 1\n[links]\nA = { B = 10 }\n[standby]\nB = "A"\n') as (folder, sites):
    nodes = sites["A"]["nodes"]
    leading = leader(folder, "A", nodes)
    follower = next(it for it in reversed(nodes) if it != leading)
    ahead, behind = connect_node(sites["A"], leading), connect_node(sites["A"], follower)
    patiently(
        sites["B"],
        "CREATE TABLE slots (port text PRIMARY KEY) WITH (tidemark.owner_column = port); INSERT INTO slots VALUES ('B')",
        60,
    )
    has_row = becomes(lambda: attempt(behind, "SELECT port FROM slots WHERE port = 'B'") == [("B",)], 60)
    has_row or not_staged("the follower lacks the row")
    [(old,)] = sql(behind, CURSOR)
    fault(folder, "partition", follower["name"], "rest"), fault(folder, "kill", "B"), take_over(folder, "B", "A")
    becomes(lambda: attempt(ahead, CHANGES.format(old)) == "55T04", 60) or verdict(True, "the old cursor is taken")
    answer = attempt(behind, CHANGES.format(sql(ahead, CURSOR)[0][0]))
verdict(answer != [], f"a cut-off follower answered the heir's cursor with {answer}")
