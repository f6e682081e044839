"""A block whose write has changed nothing commits at a cut-off node, although an overlapping attempt has used its request id.

Class: wrong answer. The client is told "sold out" for good, and the seat is sold to it.
Promise: docs/request-ids.md, "If two attempts overlap, the later gets `55T05` at COMMIT".
Cause: it counted as a transaction that only reads, and those go on while the leader cannot be asked about the id.
Right outcome: its COMMIT is refused or in doubt. That of a block that has only read succeeds.
"""

from _takeover import fault, patiently
from defaults import attempt, cluster, connect_node, leader, sql, verdict

BLOCKS = {
    "no row": ["UPDATE seats SET free = free - 1 WHERE k = 1 AND free > 0"],
    "caught error": ["SAVEPOINT s", "INSERT INTO seats VALUES (1, 0)", "ROLLBACK TO s"],
    "undone": ["SAVEPOINT s", "INSERT INTO seats VALUES (2, 0)", "ROLLBACK TO s"],
    "read": [],
}


def begin(node, name):
    connection = connect_node(site, node)
    sql(connection, f"BEGIN; SET LOCAL tidemark.request_id = '{name}'")
    assert {attempt(connection, it) for it in BLOCKS[name]} <= {-1, 0, 1, "23505"}
    sql(connection, "SELECT free FROM seats")
    return connection


with cluster("[sites]\nA = 3\n", "--memory", "256") as (folder, sites):
    site = sites["A"]
    patiently(site, "CREATE TABLE seats (k int PRIMARY KEY, free int); INSERT INTO seats VALUES (1, 0)")
    leading = leader(folder, "A", site["nodes"])
    follower = next(node for node in site["nodes"] if node != leading)
    first = {name: begin(follower, name) for name in BLOCKS}
    fault(folder, "partition", follower["name"], "rest")
    sql(connect_node(site, leading), "UPDATE seats SET free = 1")
    for name in BLOCKS:
        sql(begin(leading, name), "COMMIT")
    seen = {name: attempt(connection, "COMMIT") for name, connection in first.items()}
    is_right = all(it == -1 if name == "read" else it in ("55T01", "40003") for name, it in seen.items())
    verdict(not is_right, f"the cut-off attempts' COMMITs got {seen}")
