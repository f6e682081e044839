"""JDBC cuts a request of wide rows early. A connection that has not described them commits the first part, and the rest has no id.

Class: wrong
Promise: docs/request-ids.md: a request that the driver would cut gets `25P01`, with no effect.
Cause: only a Describe told the node how wide the rows are. A pooler that keeps prepared statements sends that on another connection.
Right outcome: 25P01 and no row where the driver's estimate is full. A shorter request is stored.
"""

from defaults import cluster, connect, sql, verdict
from pipelines import at_once, request

# The driver counts 250 bytes and 20 columns of 8 for each, so 156 of these fill its 64,000.
WIDE = f"INSERT INTO sold VALUES (1) RETURNING {', '.join(['n'] * 20)}"

with cluster("[sites]\nA = 1\n") as (_, sites):
    a, seen = connect(sites["A"]), []
    sql(a, "CREATE TABLE sold (n bigint)")
    for size in 100, 155:
        # A pooler passes on the driver's sign as a SET. With the id's own, that makes two more statements.
        told = request(sites["A"], size, *at_once("SET DateStyle = 'ISO'", *[WIDE] * size))
        seen.append((told if isinstance(told, str) else "ok", sql(a, "DELETE FROM sold")))
verdict(seen != [("ok", 100), ("25P01", 0)], f"answers and rows: {seen}")
