"""`each` refuses a ranking by an aggregate as soon as the statement also sets a column to now().

Class: promise (a regression of 6059fb3c)
Promise: docs/scope.md lists what is refused. This order has no ties that matter, and goes by no clock, setting or function.
Cause: `may_hide_it` in `picks_by_clock` (crates/sql/src/compile/planner/ties.rs) asks the whole statement, and an aggregate counts as computed.
Right outcome: it runs, as the control does, which has NULL in the clock's place.
"""

from _limits import patiently, said
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

RANK = "UPDATE ports p SET rank = x.r, updated = {} FROM (SELECT port, rank() OVER (ORDER BY sum(teu)) r FROM moves GROUP BY port) x WHERE p.port = x.port"
with cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n[copies.moves]\nA = ["B"]\nB = ["A"]\n') as (folder, sites):
    sql(
        connect(sites["A"]),
        "CREATE TABLE moves (port text PRIMARY KEY, teu int) WITH (tidemark.owner_column = port); CREATE TABLE ports (port text PRIMARY KEY, rank int, updated timestamptz) WITH (tidemark.owner_column = port)",
    )
    patiently(sites["B"], "INSERT INTO moves VALUES ('B', 1); INSERT INTO ports VALUES ('B')")
    control, done = (tidemark(folder, "each", RANK.format(it)) for it in ("NULL", "now()"))
control.returncode and not_staged(said(control))
verdict(bool(done.returncode), said(done)[:200])
