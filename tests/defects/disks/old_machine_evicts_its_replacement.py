"""A machine that has been replaced comes back, takes its node's place, and so shuts the new machine out.

Class: promise
Promise: docs/failures.md: a restarted node "needs no operator". Nothing is lost.
Cause: a peer's newest call displaces its connection, and a leader gives the seat to any process that asks (`handle_hello`).
Right outcome: the new machine goes on taking writes, and the old one ends.
"""

import shutil
import signal
import time

from _deployed import Deployed, addresses
from defaults import BIN, not_staged, verdict

*others, old, new = addresses(4)

with Deployed(BIN, f"[sites]\nA = [{', '.join([*others, old])}]\n") as it:
    it.install("A-1", "A-2", "A-3")
    if not all(it.ask("A", "SELECT 1", node=node, limit=120) for node in range(3)):
        not_staged(it.error)
    it.stop("A-3", how=signal.SIGKILL)
    shutil.copytree(f"{it.tmp}/etc/A-3", f"{it.tmp}/etc/old")
    shutil.move(f"{it.tmp}/data/A-3", f"{it.tmp}/data/old")
    script = open(f"{it.tmp}/etc/old/start").read()
    with open(f"{it.tmp}/etc/old/start", "w") as file:
        file.write(script.replace("/data/A-3", "/data/old"))
    it.deploy(f"[sites]\nA = [{', '.join([*others, new])}]\n")
    it.install("A-3")
    if not it.ask("A", "SELECT 1", node=2, limit=120):
        not_staged(it.error)
    it.start("old")
    deadline, writes = time.monotonic() + 180, True
    while writes and it.nodes["old"].poll() is None and time.monotonic() < deadline:
        writes = it.ask("A", "DROP TABLE IF EXISTS t; CREATE TABLE t (n integer)", node=2, limit=10) is not None
        time.sleep(0.2)
    has_ended = it.nodes["old"].poll() is not None and any("Two machines run this node" in line for line in it.log("old"))
    verdict(not (writes and has_ended), f"the new machine takes writes: {writes}; the old one has ended: {has_ended}")
