"""After `--accept-loss` at a holder, its copy of another site's rows has a gap, and exact reads answer from it. `status` says all is well.

Class: wrong
Promise: the brief: each site exposes a gap-free prefix. docs/runbook-disks.md: the flag gives up only "the writes that only those logs had".
Cause: the writer has trimmed what the holder once confirmed. Its next leader sends on from there, and begins no reseed.
Right outcome: the copy has the owner's rows, or refuses. With `control`, the disk that is kept is current.
"""

import re
import subprocess
import sys
import time

from _limits import becomes
from _takeover import fault, patiently
from defaults import cluster, leader, not_staged, tidemark, verdict

CLUSTER = '[sites]\nA = 3\nB = 1\n[links]\nA.B = 50\n[copies.slots]\nB = ["A"]\n'
ROWS = "SET tidemark.max_lag = 0; SELECT id FROM slots WHERE port = 'B' ORDER BY id"

with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    a, b = sites["A"], sites["B"]
    first = leader(folder, "A", a["nodes"])
    second, kept = (it for it in a["nodes"] if it is not first)
    command = open(f"/proc/{kept['pid']}/cmdline").read().split("\0")[:-1]

    def term():
        return re.search(r"--accept-loss (\d+)", "".join(open(it["log"]).read() for it in a["nodes"]))

    patiently(b, "CREATE TABLE slots (port text, id int, PRIMARY KEY (port, id))")
    patiently(b, "INSERT INTO slots VALUES ('B', 1), ('B', 2)"), patiently(a, ROWS), time.sleep(2)
    if "control" not in sys.argv:
        fault(folder, "kill", kept["name"])
    patiently(b, "INSERT INTO slots VALUES ('B', 3); DELETE FROM slots WHERE port = 'B' AND id = 1"), time.sleep(15)
    tidemark(folder, "fault", "kill", "A"), fault(folder, "wipe", first["name"], second["name"]), fault(folder, "start", "A")
    becomes(term, 30) or not_staged("the site did not ask for --accept-loss")
    fault(folder, "kill", kept["name"])
    subprocess.Popen([*command, "--accept-loss", term()[1]], stderr=open(kept["log"], "a"))
    patiently(a, "SELECT 1"), fault(folder, "kill", "B"), fault(folder, "start", "B")
    patiently(b, "INSERT INTO slots VALUES ('B', 4)")
    at_a, at_b, told = patiently(a, ROWS), patiently(b, ROWS), tidemark(folder, "status").stdout.splitlines()[0]
verdict(isinstance(at_a, list) and at_a != at_b, f"the owner has {at_b}, and an exact read at the holder gets {at_a}. {told}")
