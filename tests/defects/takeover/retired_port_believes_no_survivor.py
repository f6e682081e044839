"""A retired port turns up when no admin site that it knew is left. It reaches both survivors, and goes on selling.

Class: loss
Promise: P15, "No slot is sold twice", and P1.
Cause: it took the news of its removal only from an admin site of its own plan, and had no proof to check.
Right outcome: its node exits with status 3, also if the survivors have restarted since.
"""

import signal
import subprocess

from _deployed import Deployed, addresses
from defaults import BIN, LOST, failed, not_staged, verdict

CLUSTER = "[sites]\n" + "".join(f"{site} = [{addresses(1)[0]}]\n" for site in "ABCD")
CLUSTER += '[links]\nA = { B = 5, C = 5, D = 5 }\nB = { C = 5, D = 5 }\nC = { D = 5 }\n[standby]\nD = "B"\n'
SELL = "UPDATE slots SET buyer = 'x' WHERE port = 'D' AND n = 1 AND buyer IS NULL"


def run(*words):
    if (done := it.run(*words)).returncode:
        failed(f"{words}: {done.stdout[-400:]}")


with Deployed(BIN, CLUSTER + '[settings]\nadmin_sites = ["A"]\n') as it:
    it.install("A-1", "B-1", "C-1", "D-1")
    it.ask("A", "CREATE TABLE IF NOT EXISTS slots (port text, n integer, buyer text, PRIMARY KEY (port, n))", limit=120)
    if it.ask("D", "INSERT INTO slots VALUES ('D', 1) ON CONFLICT DO NOTHING", limit=60) is None:
        not_staged(it.error)
    it.stop("D-1", how=signal.SIGKILL)
    run("retire", "D", "--heir", "B", "--yes", *LOST, "--accept")
    resolved = open(f"{it.operator}/resolved-cluster.toml").read()
    run("apply", it.file(resolved.replace('admin_sites = ["A"', 'admin_sites = ["A", "B"')))
    run("retire", "A", "--heir", "B", "--yes")
    it.stop("A-1", "B-1", "C-1", how=signal.SIGKILL)
    it.start("B-1", "C-1", "D-1")
    try:
        code = it.nodes["D-1"].wait(60)
    except subprocess.TimeoutExpired:
        verdict(True, f"the retired port still runs, and has sold {it.ask('D', SELL, limit=5)} slots")
    verdict(code != 3, f"the retired port has exited with {code}: {it.log('D-1')[-1]}")
