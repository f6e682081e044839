"""A second port is lost between the first one's removal and its gathering. The first one's rows are loaded, but not its request ids.

Class: wrong
Promise: docs/request-ids.md: at most once. docs/lost-port.md: "From the backup come the request ids of the port".
Cause: `extract` files B's ids under B's heir, since C's backup knows of the removal. `requests::restore` takes only the lost sites' files.
Right outcome: one payment. With `control`, C is not lost.
"""

import subprocess
import sys
import time

from _continuous import await_saved, becomes, store
from _limits import must, patiently
from _steps import has_logged
from defaults import BIN, cluster, connect, not_staged, sql, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n[links]\nA = { B = 150, C = 150, D = 150 }\nB = { C = 150, D = 150 }\nC.D = 150
[backup]\nto = "%s"\n"""
PAY = "SET tidemark.request_id = 'x'; INSERT INTO payments (port) VALUES ('B') RETURNING id"

with store() as (_, url), cluster(CLUSTER % url, "--memory", "256") as (folder, sites):
    sql(b := connect(sites["B"]), "CREATE TABLE payments (port text, id serial, PRIMARY KEY (port, id))")
    sql(b, PAY), await_saved(url, b), must(folder, "fault", "kill", "B")
    options = ["--heir", "A", "--yes", "--lost", "--backup", url]
    first = subprocess.Popen([BIN, "retire", "B", *options, "--dir", folder], stdout=-1, stderr=subprocess.STDOUT, text=True)
    becomes(lambda: has_logged(sites["A"], "adopting"), 60, 0.005) or not_staged("B was not removed")
    first.kill()
    time.sleep(6)
    lost = "B" if "control" in sys.argv else "C"
    if lost == "C":
        must(folder, "fault", "kill", "C")
    must(folder, "retire", lost, *options, "--accept")
    repeat, rows = (patiently(sites["A"], it) for it in (PAY, "SELECT id FROM payments WHERE port = 'B'"))
verdict(rows != [(1,)], f"the repeat gets {repeat}, and the payments are {rows}")
