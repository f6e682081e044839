"""A port that could reach the store but not its holders is lost. `retire --backup URL` leaves out what it had saved since.

Class: loss
Promise: docs/continuous-backups.md: rows with no copy "come from the port's last saved second".
Cause: `extract_sites` reads the backup only as far as the furthest copy, since the copies open to writers as they are.
Right outcome: the heir gets the later rows too, in the copied tables as in the others.
"""

from _continuous import await_saved, becomes, store
from _limits import must, patiently
from defaults import attempt, cluster, connect, not_staged, sql, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA.B = 10\n[report_copies.notes]\nB = ["A"]\n[backup]\nto = "%s"\n'
SELL = "INSERT INTO notes VALUES ('B', {0}); INSERT INTO ledger VALUES ('B', {0})"

with store() as (_, url), cluster(CLUSTER % url) as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    for table in ("notes", "ledger"):
        sql(b, f"CREATE TABLE {table} (port text, n integer, PRIMARY KEY (port, n))")
    sql(b, SELL.format(1))
    becomes(lambda: attempt(a, "SELECT n FROM notes WHERE port = 'B'") == [(1,)], 60) or not_staged("A has no copy")
    must(folder, "fault", "partition", "A", "B")
    sql(b, SELL.format(2))
    await_saved(url, b)
    must(folder, "fault", "kill", "B")
    becomes(lambda: attempt(a, "SET tidemark.max_lag = '3s'; SELECT n FROM notes WHERE port = 'B'") != [(1,)], 20)
    must(folder, "retire", "B", "--heir", "A", "--backup", url, "--yes", "--lost", "--accept")
    rows = patiently(sites["A"], "SELECT n FROM ledger WHERE port = 'B' ORDER BY n")
verdict(rows != [(1,), (2,)], f"of two saved sales the heir has {rows}")
