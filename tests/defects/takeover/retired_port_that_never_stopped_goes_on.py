"""A port that is retired as lost while it runs, and that reaches no survivor, keeps an advisory lock that its heir gives too.

Class: promise
Promise: docs/scope.md: under `'all'`, an advisory lock "excludes every session of the cluster that has that scope".
Cause: the site that gives the locks needs no other site's word to go on doing so.
Right outcome: only the heir gives the lock.
"""

import signal

from _deployed import Deployed, addresses
from defaults import BIN, not_staged, verdict

LOCK = "SET tidemark.scope = 'all'; SELECT pg_try_advisory_lock(1)"
a, b = addresses(2)
TOML = f'[sites]\nA = [{a}]\nB = [{b}]\n[links]\nA = {{ B = 5 }}\n[settings]\nadmin_sites = ["A", "B"]\n'

with Deployed(BIN, TOML) as it:
    it.install("A-1", "B-1")
    if it.ask("A", LOCK, limit=120) != [(True,)] or not it.ask("B", "SELECT 1", limit=120):
        not_staged("A gives no lock")
    it.nodes["A-1"].send_signal(signal.SIGSTOP)
    retired = it.run("retire", "A", "--heir", "B", "--yes", "--lost", "--give-up-running", "--accept", "--timeout", "120")
    if retired.returncode or it.ask("B", LOCK, limit=60) != [(True,)]:
        not_staged(f"the heir gives no lock: {retired.stdout[-300:]}")
    it.stop("B-1", how=signal.SIGKILL)
    it.nodes["A-1"].send_signal(signal.SIGCONT)
    taken = it.ask("A", LOCK, limit=120)
    verdict(taken == [(True,)], f"the heir gives the lock, and the retired port answers {taken}")
