"""A site comes back on a disk that is two elections old. Its holder is in reach but never answers, so it sells a slot again, and goes on.

Class: loss
Promise: P1, P15. docs/failures.md: a site on old disks stops if a holder shows that it once had more.
Cause: a holder echoes no ping of an older term, and a leader looked at its progress only with an echo.
Right outcome: the node stops, and has sold nothing.
"""

import shutil
import subprocess
import time
from pathlib import Path

from _takeover import fault, patiently
from defaults import cluster, not_staged, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 600 }\n[standby]\nA = "B"\n'
BUYER = "SET tidemark.max_lag = 0; SELECT buyer FROM slots WHERE port = 'A'"
SELL = "UPDATE slots SET buyer = '{}' WHERE port = 'A' AND buyer IS NULL"

with cluster(CLUSTER, "--memory", "128") as (folder, sites):
    node, log = sites["A"]["nodes"][0], Path(folder) / "old.log"
    command = Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1]
    patiently(sites["A"], "CREATE TABLE slots (port text PRIMARY KEY, buyer text) WITH (tidemark.owner_column = port)", 90)
    patiently(sites["A"], "INSERT INTO slots VALUES ('A')", 60)
    fault(folder, "kill", "A"), shutil.copytree(node["data_dir"], f"{folder}/old"), fault(folder, "start", "A")
    patiently(sites["A"], BUYER, 60), fault(folder, "kill", "A"), fault(folder, "start", "A")
    patiently(sites["A"], SELL.format("first"), 60)
    if patiently(sites["B"], BUYER, 60) != [("first",)]:
        not_staged("the sale has not reached the holder")
    fault(folder, "kill", "A"), shutil.rmtree(node["data_dir"]), shutil.move(f"{folder}/old", node["data_dir"])
    with log.open("w") as file:
        process, sold, deadline = subprocess.Popen(command, stderr=file), None, time.monotonic() + 90
    while (code := process.poll()) is None and sold != 1 and time.monotonic() < deadline:
        sold = patiently(sites["A"], SELL.format("second"), 1)
    process.kill(), process.wait()
    is_told = "has later data from this site" in log.read_text()
    verdict(sold == 1 or not is_told, f"a second sale got {sold}, and A ended with {code}")
