"""`backup --without B` leaves out B's rows, although A has a whole copy of them.

Class: loss
Promise: never lose data that cannot be replaced. With fewer than half of the ports left, such a backup is the only way on.
Cause: crates/tidemark/src/commands/backup/owners.rs reads an owner's rows only at a site that has written them.
Right outcome: the backup has the copy's rows, as incomplete ones.
"""

import pathlib
import tempfile

from _limits import becomes, must
from defaults import attempt, cluster, connect, not_staged, sql, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA.B = 10\n[report_copies.t]\nB = ["A"]\n'

with tempfile.TemporaryDirectory() as tmp, cluster(CLUSTER) as (folder, sites):
    sql(connect(sites["B"]), "CREATE TABLE t (port text PRIMARY KEY); INSERT INTO t VALUES ('B')")
    becomes(lambda: attempt(connect(sites["A"]), "SELECT * FROM t") == [("B",)], 60) or not_staged("A has no copy")
    must(folder, "fault", "kill", "B"), must(folder, "backup", f"{tmp}/rescue", "--without", "B")
    rows = pathlib.Path(f"{tmp}/rescue/table-1.txt").read_text().split()
verdict(rows != ["B"], f"the backup has {rows}")
