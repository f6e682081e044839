"""An heir is lost just after it has loaded a lost port's last writes. The next `retire --backup URL` says that it has loaded them
again, but sends nothing. The sale is gone although the backup has it, and the new heir confirms its request.

Class: loss
Promise: docs/lost-port.md, "a further port is lost": "Give the same --backup: it loads what is left of both."
docs/request-ids.md: a repeat gets the first answer only if all its writes were kept.
Cause: `Sender::send` (crates/tidemark/src/commands/backup/last_writes.rs:198) skips a batch that retire-B.progress calls done, whichever
site it went to, and counts it as loaded. `settle_request_ids` then clears the id's provenance. Rows without a copy are noted by site.
C is killed before it has sent or saved that commit. With `control`, C never loads them.
"""

import os
import signal
import subprocess
import sys

from _continuous import await_bases, await_saved, store
from _limits import must, patiently
from defaults import BIN, cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n[links]\nA = { B = 5, C = 150, D = 5 }\nB = { C = 150, D = 5 }\nC.D = 150
[report_copies.sales]\nB = ["D"]\n[report_copies.notes]\nB = ["A"]\n[backup]\nto = "%s"\n"""
TABLES = "; ".join(f"CREATE TABLE {it} (port text, n int, PRIMARY KEY (port, n))" for it in ("sales", "notes"))
SELL = "SET tidemark.request_id = 'y'; INSERT INTO sales VALUES ('B', 1) RETURNING random()"
ROWS = "SELECT n FROM {} WHERE port = 'B'"
FRESH = "SET tidemark.max_lag = 0; " + ROWS

with store() as (_, url), cluster(CLUSTER % url, "--memory", "256") as (folder, sites):
    sql(b := connect(sites["B"]), TABLES), patiently(sites["D"], FRESH.format("sales")), must(folder, "fault", "kill", "D")
    first = sql(b, SELL)
    sql(b, "INSERT INTO notes VALUES ('B', 1)"), patiently(sites["A"], FRESH.format("notes"))
    await_saved(url, b, "--without", "D"), must(folder, "fault", "kill", "B"), must(folder, "fault", "start", "D")
    patiently(sites["D"], "INSERT INTO notes VALUES ('D', 1)", 60)
    sql(d := connect(sites["D"]), "INSERT INTO notes VALUES ('D', 2)"), await_saved(url, d, "--without", "B")
    must(folder, *(retire := ["retire", "B", "--heir", "C", "--yes", "--lost"]), "--give-up-saved-writes")
    await_bases(url, connect(sites["C"]), "INSERT INTO notes SELECT 'C', count(*) FROM notes WHERE port = 'C'")
    if "control" not in sys.argv:
        loading = subprocess.Popen([BIN, *retire, "--backup", url, "--dir", folder], stdout=subprocess.PIPE, text=True)
        any(line.startswith("Loaded 1 writes") for line in loading.stdout) or not_staged("nothing was loaded")
        os.kill(sites["C"]["nodes"][0]["pid"], signal.SIGKILL), loading.terminate(), loading.wait()
    tidemark(folder, "fault", "kill", "C")
    last = must(folder, "retire", "C", "--heir", "A", "--yes", "--lost", "--backup", url, "--accept")
    rows, again = patiently(sites["A"], FRESH.format("sales")), patiently(sites["A"], SELL)
claims = [it for it in last.stdout.splitlines() if it.startswith("Loaded")]
verdict(rows != [(1,)], f"retire says {claims}; the heir has the sales {rows}; the repeat of {first} gets {again}")
