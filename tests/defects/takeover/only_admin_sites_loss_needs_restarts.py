"""`retire` cannot remove the only admin site until every surviving node has been restarted with an edited file.

Class: promise
Promise: P121, that a lost port can be retired.
Cause: only an admin site may propose to the control log (`Trust::admits`), and only that log or the nodes' files can name another.
Right outcome: the command, which has the placement_token, retires it by itself.
"""

from _takeover import fault, patiently
from defaults import cluster, failed, tidemark, verdict

CLUSTER = 'sites = { A = 1, B = 1 }\nlinks.A.B = 5\nsettings.admin_sites = ["A"]\n'

with cluster(CLUSTER, "--memory", "128") as (folder, sites):
    patiently(sites["B"], "SELECT 1", 60), fault(folder, "kill", "A")
    done = tidemark(folder, "retire", "A", "--heir", "B", "--yes", "--lost", "--accept", "--timeout", "90")
    if done.returncode and "add a survivor to the admin_sites" not in done.stderr:
        failed(done.stderr[-300:])
    verdict(done.returncode, f"retire has ended with {done.returncode}: {done.stderr[-200:]!r}")
