"""After `retire --backup`, a request that was answered under `await_standby` gets 40003 at every repeat at an heir with no standby.

Class: promise
Promise: P150, and docs/standby.md: "An heir needs its own, but answers repeats without."
Right outcome: the first answer, as without --backup (run with `control`).
"""

import sys
import time

from _takeover import fault, patiently
from defaults import LOST, attempt, cluster, connect, not_staged, tidemark, verdict

CLUSTER = '[sites]\nP = 1\nS = 1\nK = 1\n[links]\nP = { S = 5, K = 5 }\nS = { K = 5 }\n[standby]\nP = "S"\n'
SELL = "SET tidemark.await_standby = on; SET tidemark.request_id = 'r'; INSERT INTO sales VALUES ('P', gen_random_uuid()) RETURNING id"

with cluster(CLUSTER, "--memory", "128") as (folder, sites):
    patiently(sites["P"], "CREATE TABLE sales (port text, id uuid, PRIMARY KEY (port, id))", 60)
    first, backup = patiently(sites["P"], SELL, 60), f"{folder}/../backup"
    if isinstance(first, str) or tidemark(folder, "backup", backup).returncode:
        not_staged(f"the sale or the backup: {first}")
    fault(folder, "kill", "P")
    words = [] if "control" in sys.argv else ["--backup", backup]
    if (done := tidemark(folder, "retire", "P", "--heir", "S", "--yes", "--accept", *LOST, *words)).returncode:
        not_staged(done.stderr)
    repeats = [time.sleep(2) or attempt(connect(sites["S"]), SELL) for _ in range(5)]
verdict(repeats[-1] != first, f"the first answer was {first}, and the repeats at the heir got {repeats}")
