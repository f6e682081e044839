"""An administrator mends a lost port's incomplete rows, and `retire --backup URL --accept` silently overwrites that.

Class: loss
Promise: docs/lost-port.md: "An administrator can mend them at the heir". A confirmed write is never lost.
Cause: `tidemark.restore_writes` put and deleted blindly, although the first run need not have loaded the port's last writes.
Right outcome: the mended rows stay, and all others are as the port saved them.
"""

from _continuous import await_saved, becomes, said, store
from _limits import must, patiently
from defaults import attempt, cluster, connect, not_staged, sql, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 100 }\nB.C = 10
[report_copies.seats]\nB = ["A"]\n[report_copies.notes]\nB = ["C"]\n[backup]\nto = "%s"\n"""
TABLES = "CREATE TABLE seats (port text, n integer, who text, PRIMARY KEY (port, n)); CREATE TABLE notes (port text PRIMARY KEY) WITH (tidemark.owner_column = port)"
SEATS = "SELECT n, who FROM seats WHERE port = 'B' ORDER BY n"
NOTES = "SELECT port FROM notes WHERE port = 'B'"
LAST_WRITES = [
    "INSERT INTO seats SELECT 'B', n, 'first' FROM generate_series(6, 5000) n",
    "UPDATE seats SET who = 'saved' WHERE port = 'B'",
    "DELETE FROM seats WHERE port = 'B' AND n IN (2, 4)",
]
MEND = """SET tidemark.use_unaccepted_rows = on; SET tidemark.request_id = 'mend'; UPDATE seats SET who = 'mended' WHERE port = 'B' AND n < 3;
DELETE FROM seats WHERE port = 'B' AND n = 3; INSERT INTO seats VALUES ('B', 6, 'mended')"""
WANTED = [(n, "mended" if n in (1, 2, 6) else "saved") for n in range(1, 5001) if n not in (3, 4)]

with store() as (_, url), cluster(CLUSTER % url) as (folder, sites):
    sql(b := connect(sites["B"]), TABLES), sql(b, "INSERT INTO seats SELECT 'B', n, 'free' FROM generate_series(1, 5) n")
    becomes(lambda: attempt(connect(sites["A"]), SEATS) == sql(b, SEATS), 60) or not_staged("A has no copy")
    must(folder, "fault", "partition", "B", "A", "--no-detours")
    for write in [*LAST_WRITES, "INSERT INTO notes VALUES ('B')"]:
        sql(b, write)
    becomes(lambda: attempt(connect(sites["C"]), NOTES) == [("B",)], 60) or not_staged("C is behind")
    await_saved(url, b, "--without", "A")
    must(folder, "fault", "kill", "B")
    must(folder, *(retire := ["retire", "B", "--heir", "A", "--yes", "--lost"]), "--give-up-saved-writes")
    patiently(sites["A"], MEND) == 1 or not_staged("the rows cannot be mended")
    told = said(must(folder, *retire, "--backup", url, "--accept"))
    rows = patiently(sites["A"], SEATS)
verdict(rows != WANTED or "Kept 4 rows" not in told, f"the heir has {len(rows)} rows, from {rows[:6]}; retire says: {told}")
