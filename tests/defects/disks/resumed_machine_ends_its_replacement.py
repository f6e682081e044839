"""A machine hangs, is replaced, and wakes up. It does not end. When the other members restart in turn, the new machine ends instead.

Class: promise
Promise: docs/operating.md: "If the old machine comes back while the new one is at work, it ends". Nothing is lost.
Cause: a rival is refused only in a handshake, and one that has hung still has its connections. A restarted member then takes it first.
Right outcome: the old machine ends, and the new one takes writes. `control` kills the old one instead.
"""

import shutil
import signal
import sys
import time
from pathlib import Path

from _deployed import Deployed, addresses
from defaults import BIN, not_staged, verdict

*others, old, new = addresses(4)

with Deployed(BIN, f"[sites]\nA = [{', '.join([*others, old])}]\n") as it:
    shutil.copytree(f"{it.tmp}/prod/nodes/A-3", f"{it.tmp}/etc/old")
    script = Path(it.tmp, "etc/old/start")
    script.write_text(script.read_text().replace("/data/A-3", "/data/old"))
    it.install("A-1", "A-2"), it.start("old")
    if not all(it.ask("A", "SELECT 1", node=node, limit=120) for node in range(3)):
        not_staged(it.error)
    it.nodes["old"].send_signal(signal.SIGSTOP)
    time.sleep(2)
    it.deploy(f"[sites]\nA = [{', '.join([*others, new])}]\n")
    it.install("A-3")
    if not it.ask("A", "SELECT 1", node=2, limit=120):
        not_staged(it.error)
    it.nodes["old"].send_signal(signal.SIGKILL if "control" in sys.argv else signal.SIGCONT)
    time.sleep(20)
    has_ended = it.nodes["old"].poll() is not None
    # Step 5 of the manual.
    for name in ["A-1", "A-2"] * 2:
        it.stop(name), (it.start if "oldfile" in sys.argv else it.install)(name), time.sleep(8)
    writes = it.ask("A", "CREATE TABLE t (n integer)", node=2, limit=10) is not None
    verdict(
        not (writes and has_ended),
        f"the old one had ended: {has_ended}; the new takes writes: {writes}, exit {it.nodes['A-3'].poll()}",
    )
