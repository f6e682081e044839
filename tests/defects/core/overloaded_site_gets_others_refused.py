"""With no fault, a surge of blocks at one port gets other ports' bookings refused as if it had stalled, or leaves outcomes unknown.

Class: slow
Promise: P64, P130, and docs/runbook-slow.md: under overload, transactions get `53T01` before they have run, or `57014`.
Cause: the busy port stands at each turn for up to 600 ms, and its leases add to that. See journal/bugs.
Right outcome: no `55T01`, `55T02` or `40003`.
"""

import json
import os
import subprocess
from pathlib import Path

from defaults import BIN, cluster, failed, verdict

PARTNERS = 'CNSHA = ["SGSIN", "NLRTM"]\nSGSIN = ["CNSHA", "NLRTM"]\nNLRTM = ["CNSHA", "SGSIN"]'
CLUSTER = f"""[sites]\nCNSHA = 3\nSGSIN = 1\nNLRTM = 1\n[load]\nCNSHA = 40\nSGSIN = 30\nNLRTM = 30
[links]\nCNSHA = {{ SGSIN = 44, NLRTM = 80 }}\nSGSIN = {{ NLRTM = 92 }}\n[groups]\nASIA = ["CNSHA", "SGSIN"]
[copies.berth_plans]\n{PARTNERS}\n[copies.sailings]\n{PARTNERS}\n[copies.bookings]\nCNSHA = ["SGSIN"]\n"""
LOAD = "--records 400000 --style locking --rate 1000 --terminals 3000 --warmup 2 --seconds 12 --surge CNSHA:12:1:8"

with cluster(CLUSTER, "--memory", "1024") as (folder, sites):
    core, report = str(max(os.sched_getaffinity(0))), Path(folder, "report.json")
    bench = [BIN, "bench", "--endpoints", f"{folder}/endpoints.json"]
    subprocess.run([*bench, "--records", "400000", "--seconds", "0"], check=True, capture_output=True)
    for node in sites["CNSHA"]["nodes"]:
        # It fails if a thread ends meanwhile.
        any(subprocess.run(["taskset", "-apc", core, str(node["pid"])], capture_output=True).returncode == 0 for _ in range(5))
    ran = subprocess.run([*bench, "--no-load", *LOAD.split(), "--json", report], capture_output=True, text=True)
    if not report.exists() or (seen := json.loads(report.read_text()))["violations"]:
        failed(ran.stdout + ran.stderr)
refused = seen["runs"][0]["overall"]["refused"]
verdict(refused.keys() - {"53T01", "57014"}, f"the refusals: {refused}")
