"""A port is retired as lost, and the secrets are then rotated without it. It turns up, reaches both survivors, and goes on selling.

Class: loss
Promise: docs/lost-port.md, "A node of it that reaches any other site is shown your signature on its removal, logs that, and exits."
Cause: the signature was shown only after TLS, and neither side trusts the other's certificate any more.
Right outcome: it sells nothing, and says why. C, which has only missed the rotation, goes on at the operator's word.
With `control` nothing is rotated, and its node exits with status 3.
"""

import shutil
import signal
import subprocess
import sys

from _deployed import Deployed, addresses
from defaults import BIN, LOST, failed, not_staged, verdict

CLUSTER = "[sites]\n" + "".join(f"{site} = [{addresses(1)[0]}]\n" for site in "ABCD")
CLUSTER += '[links]\nA = { B = 5, C = 5, D = 5 }\nB = { C = 5, D = 5 }\nC = { D = 5 }\n[standby]\nD = "B"\n'
SELL = "UPDATE slots SET buyer = 'x' WHERE port = 'D' AND n = 1 AND buyer IS NULL"

with Deployed(BIN, CLUSTER + '[settings]\nadmin_sites = ["A"]\n') as it:
    it.install("A-1", "B-1", "C-1", "D-1")
    it.ask("A", "CREATE TABLE IF NOT EXISTS slots (port text, n integer, buyer text, PRIMARY KEY (port, n))", limit=120)
    if it.ask("D", "INSERT INTO slots VALUES ('D', 1) ON CONFLICT DO NOTHING", limit=60) is None:
        not_staged(it.error)
    it.stop("D-1", how=signal.SIGKILL)
    if (done := it.run("retire", "D", "--heir", "B", "--yes", *LOST, "--accept")).returncode:
        failed(done.stdout[-400:])
    it.stop("A-1", "B-1", "C-1", how=signal.SIGKILL)
    resolved = open(f"{it.operator}/resolved-cluster.toml").read()
    # The clients of C and D have missed the rotation too.
    it.operator = shutil.copytree(it.operator, f"{it.tmp}/old-operator")
    for step in [] if "control" in sys.argv else ["trust", "switch", "shut", "finish"]:
        words = ["deploy", it.file(resolved), "--out", f"{it.tmp}/prod", "--rotate", step, "--unchecked"]
        subprocess.run([BIN, *words], check=True, capture_output=True)
    it.install("A-1", "B-1")
    it.start("D-1")
    if "control" in sys.argv:
        verdict((code := it.nodes["D-1"].wait(60)) != 3, f"the retired port has exited with {code}")
    it.ask("D", "SELECT 1", limit=120) or not_staged("the retired port does not start")
    if (sold := it.ask("D", SELL, limit=20)) is not None or "has heard from A, B, C" not in it.error:
        verdict(True, f"the retired port has sold {sold} slots: {it.error}")
    it.start("C-1")
    it.run("resume", "C")
    goes_on = it.ask("C", "INSERT INTO slots VALUES ('C', 1) ON CONFLICT DO NOTHING", limit=120) is not None
    verdict(not goes_on, f"the retired port has sold nothing; C goes on: {goes_on}")
