"""`retire --backup` is cut short, and finished without the backup. Repeats are confirmed, although none of their writes was kept.

Class: wrong
Promise: docs/request-ids.md: if none of its writes was kept, the repeat runs.
Cause: ids are loaded before the gathering, and vouch for rows without a copy whether or not those are ever loaded.
Right outcome: the repeat runs, or gets 55T07. With `control`, the second run has --backup too.
"""

import subprocess
import sys

from _continuous import await_saved, store
from _limits import must, patiently
from defaults import BIN, cluster, connect, not_staged, sql, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 150, C = 150 }\nB.C = 150\n[backup]\nto = "%s"\n'
PAY = "SET tidemark.request_id = 'x'; INSERT INTO payments VALUES ('B', 5) RETURNING id"
RETIRE = ["retire", "B", "--heir", "A", "--yes", "--lost"]

with store() as (_, url), cluster(CLUSTER % url, "--memory", "256") as (folder, sites):
    sql(b := connect(sites["B"]), "CREATE TABLE payments (port text, id int, PRIMARY KEY (port, id))")
    sql(b, PAY), await_saved(url, b), must(folder, "fault", "kill", "B")
    first = subprocess.Popen([BIN, *RETIRE, "--backup", url, "--dir", folder], stdout=-1, stderr=subprocess.STDOUT, text=True)
    for word in ("Gathering", " s  "):
        any(word in line for line in first.stdout) or not_staged("the gathering has not begun")
    first.kill()
    must(folder, *RETIRE, "--accept", *["--backup", url] * ("control" in sys.argv))
    repeat, rows = (patiently(sites["A"], it) for it in (PAY, "SELECT id FROM payments WHERE port = 'B'"))
verdict(rows != [(5,)] and repeat != "55T07", f"the repeat gets {repeat}, and the heir has {rows}")
