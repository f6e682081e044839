"""`retire --lost` of the only admin site is cut short, and run again with another heir. No run can then end it, with either heir.

Class: promise
Promise: P121, and docs/lost-port.md: "If the command is cut short, run it again."
Cause: each site logs the first appointment that it is told of, and `tell` (retire/appointing.rs) takes any heir's for its own.
Right outcome: A is retired, by the second command or by a repeat of the first. `control` names the same heir each time.
"""

import os
import signal
import subprocess
import sys

from _takeover import fault, patiently
from defaults import BIN, cluster, not_staged, tidemark, verdict

CLUSTER = 'sites = { A = 1, B = 1, C = 1 }\nlinks = { A = { B = 5, C = 5 }, B = { C = 5 } }\nsettings.admin_sites = ["A"]\n'
FLAGS = ["--yes", "--lost", "--accept", "--timeout", "40"]

with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    (
        patiently(sites["A"], "CREATE TABLE t (port text PRIMARY KEY) WITH (tidemark.owner_column = port)", 60),
        fault(folder, "kill", "A"),
    )
    first = subprocess.Popen([BIN, "retire", "A", "--heir", "B", *FLAGS, "--dir", folder], stderr=subprocess.PIPE, text=True)
    pid, said = sites["C"]["nodes"][0]["pid"], ""
    for line in first.stderr:
        said += line
        if "Making B" in line:
            os.kill(pid, signal.SIGSTOP)
    first.wait(), os.kill(pid, signal.SIGCONT)
    if "C has not taken B" not in said:
        not_staged(f"it was not cut short between B and C: {said[-200:]!r}")
    patiently(sites["C"], "INSERT INTO t VALUES ('C') ON CONFLICT DO NOTHING", 60)
    for heir in "BB" if "control" in sys.argv else "CBB":
        if not (done := tidemark(folder, "retire", "A", "--heir", heir, *FLAGS)).returncode:
            break
        print(heir, done.stderr)
    verdict(done.returncode, f"the last retire has ended with {done.returncode}: {done.stderr[-230:]!r}")
