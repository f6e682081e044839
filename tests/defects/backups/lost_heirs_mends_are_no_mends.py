"""An administrator mends a lost port's rows at its heir, the mends reach a holder, and then the heir is lost too. `retire --backup URL`
no longer takes them for mends: it says that it has loaded a sale which it has left out, and the new heir confirms that sale's request.

Class: wrong
Promise: docs/request-ids.md: a request "whose write was left out for an administrator's mend" gets 55T07. docs/lost-port.md: "a row that
was changed or deleted stays so".
Cause: `is_mend` (crates/sql/src/dump/last_writes.rs:50) knows only the sites that are still in the placement. The lost heir's mend falls
to `written >= position`, which skips the write with `kept` = 0, so its transaction is not among the `torn`.
With `control`, the heir is not lost.
"""

import sys

from _continuous import await_bases, await_saved, store
from _limits import must, patiently
from _lost import UNACCEPTED
from defaults import cluster, connect, not_staged, sql, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n[links]\nA = { B = 5, C = 5, D = 5 }\nB = { C = 5, D = 5 }\nC.D = 5
[report_copies.slots]\nB = ["D"]\n[report_copies.notes]\nB = ["A"]\n[backup]\nto = "%s"\n"""
TABLES = "; ".join(f"CREATE TABLE {it} (port text, n int, buyer text, PRIMARY KEY (port, n))" for it in ("slots", "notes"))
SELL = "SET tidemark.request_id = 'sale{0}'; UPDATE slots SET buyer = 'first' WHERE port = 'B' AND n = {0} RETURNING buyer"
ROWS = "SET tidemark.max_lag = 0; SELECT n, buyer FROM {} WHERE port = 'B' ORDER BY n"
MEND = "UPDATE slots SET buyer = 'second' WHERE port = 'B' AND n = 1; DELETE FROM slots WHERE port = 'B' AND n = 2"

with store() as (_, url), cluster(CLUSTER % url, "--memory", "256") as (folder, sites):
    sql(b := connect(sites["B"]), TABLES), sql(b, "INSERT INTO slots VALUES ('B', 1), ('B', 2)")
    patiently(sites["D"], ROWS.format("slots")), must(folder, "fault", "kill", "D")
    sql(b, SELL.format(1)), sql(b, SELL.format(2))
    sql(b, "INSERT INTO notes VALUES ('B', 1)"), patiently(sites["A"], ROWS.format("notes"))
    await_saved(url, b, "--without", "D"), must(folder, "fault", "kill", "B"), must(folder, "fault", "start", "D")
    patiently(sites["D"], "INSERT INTO notes VALUES ('D', 1)", 60)
    sql(d := connect(sites["D"]), "INSERT INTO notes VALUES ('D', 2)"), await_saved(url, d, "--without", "B")
    must(folder, *(retire := ["retire", "B", "--heir", "C"]), "--yes", "--lost", "--give-up-saved-writes")
    patiently(sites["C"], UNACCEPTED + MEND)
    patiently(sites["D"], ROWS.format("slots")) == [(1, "second")] or not_staged("the mends have not reached D")
    await_bases(url, connect(sites["C"]), "INSERT INTO notes SELECT 'C', count(*) FROM notes WHERE port = 'C'")
    if "control" not in sys.argv:
        must(folder, "fault", "kill", "C")
        retire = ["retire", "C", "--heir", "A"]
    last = must(folder, *retire, "--yes", "--lost", "--backup", url, "--accept")
    seen = [patiently(sites[retire[-1]], it) for it in (ROWS.format("slots"), SELL.format(1), SELL.format(2))]
claims = [it for it in last.stdout.splitlines() if "writes of" in it]
verdict(
    seen != [[(1, "second")], "55T07", "55T07"], f"retire says {claims}; the slots, and the repeats of their first sales: {seen}"
)
