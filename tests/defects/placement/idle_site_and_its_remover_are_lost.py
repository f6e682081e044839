"""B has handed over to A, which proposes its removal. Both are lost before C hears of a decision.

Class: hang
Promise: P121, that a lost port can be retired.
Right outcome: naming both, as the command advises, retires them, and C writes B's rows.
"""

import subprocess
import time

from _steps import has_logged, take_turns
from _takeover import fault, patiently
from defaults import BIN, cluster, tidemark, verdict

CLUSTER = (
    'sites = { A = 1, B = 1, C = 1 }\nlinks = { A = { B = 10, C = 500 }, B = { C = 10 } }\nstandby.B = "C"\n'
    'settings.order = ["A", "B", "C"]\n'
)

with cluster(CLUSTER, "--memory", "128") as (folder, sites):
    patiently(sites["B"], "CREATE TABLE slots (port text PRIMARY KEY, n integer) WITH (tidemark.owner_column = port)", 60)
    patiently(sites["B"], "INSERT INTO slots VALUES ('B', 1)", 60)
    command = subprocess.Popen([BIN, "retire", "B", "--heir", "A", "--yes", "--dir", folder])
    try:
        take_turns(sites, ["BC", "A"], lambda: has_logged(sites["A"], "proposing the step", "change=2"))
    finally:
        command.kill(), command.wait()
    # The proposal leaves A while C cannot answer it.
    fault(folder, "pause", "B,C"), fault(folder, "resume", "A"), time.sleep(1)
    fault(folder, "kill", "A,B"), fault(folder, "resume", "C")
    done = tidemark(folder, "retire", "A", "B", "--heir", "C", "--yes", "--lost", "--accept", "--timeout", "90")
    rows = patiently(sites["C"], "UPDATE slots SET n = n WHERE port = 'B' RETURNING n", 30)
    verdict(done.returncode or rows != [(1,)], f"C has {rows}. retire said {done.stderr[-300:]!r}")
