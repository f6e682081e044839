"""An heir is cut off at the last step of a live handover. The old port sends its terminals there, and a repeat takes effect twice.

Class: wrong
Promise: P73, and docs/request-ids.md: request ids survive a live handover.
Right outcome: the repeat is refused until the heir has switched, and then gets the first answer.
"""

import subprocess

from _continuous import becomes
from _steps import has_logged, resume_under, take_turns
from _takeover import fault, patiently
from defaults import BIN, cluster, not_staged, tidemark, verdict

CLUSTER = """[sites]\nP = 1\nS = 1\nK = 1\n[links]\nP = { S = 20, K = 20 }\nS = { K = 20 }
[groups]\nG = ["P", "S"]\n[settings]\norder = ["S", "P", "K"]\nadmin_sites = ["K"]
"""
LEASE = "SET tidemark.request_id = '{}'; UPDATE pools SET free = free - 1 WHERE owner = {} RETURNING owner, free"
REQUESTS = [LEASE.format("shared", "'G'"), LEASE.format("local", "current_setting('tidemark.site')")]
FREE = "SET tidemark.max_lag = 0; SELECT owner, free FROM pools WHERE owner IN ('G', 'P', 'S') ORDER BY owner"
RETIRE, SIDES = ["retire", "P", "--heir", "S", "--yes"], ["K", "PS"]

with cluster(CLUSTER, "--memory", "128") as (folder, sites):
    patiently(sites["K"], "CREATE TABLE pools (owner text PRIMARY KEY, free integer) WITH (tidemark.owner_column = owner)", 60)
    patiently(sites["P"], "INSERT INTO pools VALUES ('G', 10), ('P', 10)", 60)
    patiently(sites["S"], "INSERT INTO pools VALUES ('S', 10)", 60)
    if (first := [patiently(sites["P"], it, 60) for it in REQUESTS]) != [[("G", 9)], [("P", 9)]]:
        not_staged(f"the first tries got {first}")
    with subprocess.Popen([BIN, *RETIRE, "--dir", folder]) as command:
        try:
            becomes(lambda: has_logged(sites["K"], "stage="), 60, 0.01)
            take_turns(sites, SIDES, lambda: has_logged(sites["K"], "proposing the step switch"))
        finally:
            command.kill()
    resume_under(folder, sites, SIDES, "partition", "S", "P,K")
    becomes(lambda: has_logged(sites["P"], "adopting", 'stage="switch"'), 30) or not_staged("the port has not switched")
    early = [patiently(sites["S"], it, 5) for it in REQUESTS]
    not has_logged(sites["S"], 'stage="switch"') or not_staged("the heir has switched")
    fault(folder, "heal")
    becomes(lambda: tidemark(folder, *RETIRE).returncode == 0, 60)
    late, free = [patiently(sites["S"], it, 60) for it in REQUESTS], patiently(sites["S"], FREE, 60)
verdict(
    late != first or free != [("G", 9), ("P", 9), ("S", 10)],
    f"the repeats got {early} before the heir's switch and {late} after it, and left {free}",
)
