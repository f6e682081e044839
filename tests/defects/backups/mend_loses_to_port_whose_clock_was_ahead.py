"""A port that is cut off restarts with its clock a minute ahead, saves a write and is lost. `retire --backup URL` undoes a later mend.

Class: loss
Promise: docs/lost-port.md: "An administrator can mend them at the heir". A wrong clock never costs a write.
Cause: `tidemark.restore_writes` knew a mend only by its position being after the port's write.
Right outcome: the mended row stays, and the other is as the port saved it.
"""

import os

from _continuous import await_saved, becomes, clock_ahead, position, store
from _limits import must, patiently
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 100 }\nB.C = 10
[report_copies.seats]\nB = ["A"]\n[report_copies.notes]\nB = ["C"]\n[backup]\nto = "%s"\n"""
TABLES = """CREATE TABLE seats (port text, n integer, who text, PRIMARY KEY (port, n)); CREATE TABLE notes (port text PRIMARY KEY) WITH (tidemark.owner_column = port);
INSERT INTO seats VALUES ('B', 1, 'free'), ('B', 2, 'free')"""
SEATS = "SELECT who FROM seats WHERE port = 'B' ORDER BY n"
MEND = "SET tidemark.use_unaccepted_rows = on; UPDATE seats SET who = 'mended' WHERE port = 'B' AND n = 1"

with store() as (_, url), cluster(CLUSTER % url) as (folder, sites):
    patiently(sites["B"], TABLES, 60)
    becomes(lambda: patiently(sites["A"], SEATS) == [("free",)] * 2, 60) or not_staged("A has no copy")
    must(folder, "fault", "partition", "B", "A", "--no-detours"), patiently(sites["B"], "INSERT INTO notes VALUES ('B')")
    becomes(lambda: patiently(sites["C"], "SELECT * FROM notes WHERE port = 'B'") == [("B",)], 60) or not_staged("C is behind")
    must(folder, "fault", "kill", "A,B,C")
    tidemark(folder, "fault", "start", "B", env=os.environ | clock_ahead(folder, 60)).check_returncode()
    must(folder, "resume", "B")
    patiently(sites["B"], "UPDATE seats SET who = 'saved' WHERE port = 'B'", 60) == 2 or not_staged("B cannot write")
    sql(b := connect(sites["B"]), SEATS)
    saved = await_saved(url, b, "--without", "A", "--without", "C")
    must(folder, "fault", "kill", "B"), must(folder, "fault", "start", "A,C")
    must(folder, *(retire := ["retire", "B", "--heir", "A", "--yes", "--lost"]), "--give-up-saved-writes")
    sql(a := connect(sites["A"]), MEND)
    position(a) < saved or not_staged("the mend is after B's write")
    # It refuses until the survivors have saved as far.
    becomes(lambda: tidemark(folder, *retire, "--backup", url, "--accept").returncode == 0, 180)
    rows = patiently(sites["A"], SEATS)
verdict(rows != [("mended",), ("saved",)], f"the heir has {rows}")
