"""A standby comes back on a disk from before `apply` made it one. It is reseeded, `status` and `check` say that all is well, but it
lacks the port's earlier request ids. After a takeover, the repeat of such a request takes effect twice.

Class: wrong
Promise: docs/standby.md: it holds the port's request ids, and a repeat at the heir takes effect once. CHANGELOG.md: a site that has lost
updates by an old disk is sent them again. This is a gap in 0c3a009a.
Cause: `NewCopies::is_newer_than` (crates/core/src/site/new_copies.rs:117) is false for LayoutId::REQUESTS, which is below PRIVATE. So
`was_streamed` (crates/core/src/leader/receive.rs:121) drops each reseeded id that is older than the old disk's place in the stream.
With `control`, A restarts on its own disk.
"""

import shutil
import sys
import time

from _continuous import apply
from _limits import must, patiently
from defaults import cluster, connect, not_staged, sql, verdict

CLUSTER = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 5, C = 5 }\nB.C = 5\n"
PAY = "SET tidemark.request_id = '{}'; UPDATE accounts SET paid = paid + 1 WHERE port = 'B' RETURNING paid"
PAID = "SET tidemark.max_lag = 0; SELECT paid FROM accounts WHERE port = 'B'"

with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    disk = sites["A"]["nodes"][0]["data_dir"]
    sql(b := connect(sites["B"]), "CREATE TABLE accounts (port text PRIMARY KEY, paid int) WITH (tidemark.owner_column = port)")
    sql(b, "INSERT INTO accounts VALUES ('B', 0)"), sql(b, PAY.format("first")), time.sleep(2)
    must(folder, "fault", "kill", "A"), shutil.copytree(disk, f"{folder}/old"), must(folder, "fault", "start", "A")
    patiently(sites["A"], "SELECT 1"), apply(folder, CLUSTER + '[standby]\nB = "A"\n').check_returncode()
    sql(b, PAY.format("second")), patiently(sites["A"], PAID), must(folder, "fault", "kill", "A")
    if "control" not in sys.argv:
        shutil.rmtree(disk), shutil.move(f"{folder}/old", disk)
    must(folder, "fault", "start", "A")
    patiently(sites["A"], PAID, 60) == [(2,)] or not_staged("A was not reseeded")
    must(folder, "check"), must(folder, "fault", "kill", "B"), must(folder, "retire", "B", "--heir", "A", "--yes", "--lost")
    again, paid = patiently(sites["A"], PAY.format("first")), patiently(sites["A"], PAID)
verdict(paid != [(2,)], f"the repeat of the first of two payments gets {again}, and {paid} are paid")
