"""A second port is lost just after the first one's rows were gathered. All the first one's rows without a copy are lost, despite --backup.

Class: loss
Promise: docs/lost-port.md: "From the backup come ... the rows that nobody had a copy of". docs/request-ids.md, on repeats at an heir.
Cause: B's retirement cannot go on without C, and C's accepts B's rows as they are: `Losses::of` leaves them out of `uncopied`.
Right outcome: the heir has B's payment. With `control`, C is lost before the gathering. With `folder`, the backup is one.
"""

import os
import signal
import subprocess
import sys

from _continuous import await_saved, store
from _limits import must, patiently, said
from defaults import BIN, cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n[links]\nA = { B = 150, C = 150, D = 150 }\nB = { C = 150, D = 150 }\nC.D = 150
[backup]\nto = "%s"\n"""
PAY = "SET tidemark.request_id = 'x'; INSERT INTO payments VALUES ('B', 5) RETURNING id"
is_control = "control" in sys.argv

with store() as (_, url), cluster(CLUSTER % url, "--memory", "256") as (folder, sites):
    sql(b := connect(sites["B"]), "CREATE TABLE payments (port text, id int, PRIMARY KEY (port, id))")
    sql(b, PAY), await_saved(url, b), must(folder, "backup", f"{folder}/monday"), must(folder, "fault", "kill", "B")
    options = ["--heir", "A", "--yes", "--lost", "--backup", f"{folder}/monday" if "folder" in sys.argv else url]
    must(folder, "fault", "slow", "C", "200")
    first = subprocess.Popen([BIN, "retire", "B", *options, "--dir", folder], stdout=-1, stderr=subprocess.STDOUT, text=True)
    for word in ["Gathering", "switch"][: 2 - is_control]:
        any(word in line for line in first.stdout) or not_staged(f"retire never said {word}")
    os.kill(sites["C"]["nodes"][0]["pid"], signal.SIGKILL), first.kill()
    again = said(tidemark(folder, "retire", "B", *options, "--timeout", "20"))
    must(folder, "retire", "B", "C", *options, "--accept")
    rows, repeat = (patiently(sites["A"], it) for it in ("SELECT id FROM payments WHERE port = 'B'", PAY))
verdict(rows != [(5,)], f"the heir has {rows}, and the repeat gets {repeat}. B alone could not go on: {again}")
