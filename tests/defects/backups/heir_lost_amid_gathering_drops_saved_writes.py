"""An heir is lost while it is being filled with a lost port's rows. `retire --backup URL` then leaves out what that port had saved beyond
its copy. This takes two losses and no group, unlike third_loss_keeps_out_groups_saved_writes. The rows are called incomplete.

Class: loss
Promise: docs/continuous-backups.md: a copy that ends before the backup gets the later writes, unless "two of its writers were lost, and
then a holder". docs/lost-port.md, "a further port is lost".
Cause: `open_backup` looked for sealed sites only in the placement that the gathering was to lead to, and so did not read B's backup.
Right outcome: the next heir has both of B's sales, and the lost heir's own.
With `control`, the heir is lost only after the gathering.
"""

import os
import signal
import subprocess
import sys

from _continuous import await_saved, store
from _limits import becomes, must, patiently
from defaults import BIN, cluster, connect, not_staged, sql, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n[links]\nA = { B = 5, C = 150, D = 5 }\nB = { C = 150, D = 5 }\nC.D = 150
[report_copies.sales]\nB = ["A"]\n[backup]\nto = "%s"\n"""
SALES = "SET tidemark.max_lag = 0; SELECT n FROM sales WHERE port = 'B' ORDER BY n"
STEPS = ("settled", "rows.") if "control" in sys.argv else ("fill", "fence", "switch", "settled")

with store() as (_, url), cluster(CLUSTER % url, "--memory", "256") as (folder, sites):
    sql(b := connect(sites["B"]), "CREATE TABLE sales (port text, n int, PRIMARY KEY (port, n))")
    sql(b, "INSERT INTO sales VALUES ('B', 1)"), patiently(sites["A"], SALES)
    becomes(lambda: patiently(sites["C"], "INSERT INTO sales VALUES ('C', 3)") == 1, 60) or not_staged("C cannot write")
    sql(c := connect(sites["C"]), "INSERT INTO sales VALUES ('C', 4)"), await_saved(url, c)
    must(folder, "fault", "partition", "B", "A,C,D", "--no-detours")
    sql(b, "INSERT INTO sales VALUES ('B', 2)"), await_saved(url, b, *(f"--without={it}" for it in "ACD"))
    must(folder, "fault", "kill", "B")
    flags = ["--yes", "--lost", "--backup", url]
    command = [BIN, "retire", "B", "--heir", "C", *flags, "--dir", folder]
    first = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    any("and from the backup up to" in line for line in first.stdout) or not_staged("the sale was not saved")
    any("Gathering" in line for line in first.stdout)
    any(line.strip().endswith(STEPS) for line in first.stdout) or not_staged("the step was missed")
    os.kill(sites["C"]["nodes"][0]["pid"], signal.SIGKILL), first.terminate(), first.wait()
    last = must(folder, "retire", "C", "--heir", "D", *flags, "--accept")
    rows = patiently(sites["D"], SALES.replace("= 'B'", "IN ('B', 'C')"))
told = [it.strip() for it in last.stdout.splitlines() if "sales, rows of B" in it]
verdict(rows != [(1,), (2,), (3,), (4,)], f"of four saved sales, the heir has {rows}; retire says {told}")
