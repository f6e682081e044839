"""After the authority is replaced, a site that has missed a DROP ROLE does not take it from a neighbour.

Class: security
Promise: docs/roles.md: a site that was out of reach "adopts the change as soon as it meets any site that has".
Cause: a change is passed on with its first signature, and one of a replaced authority must not be believed.
Right outcome: C has the change while only B is up. With the argument `control` nothing is rotated, and it does.
"""

import signal
import subprocess
import sys
import time

from _deployed import Deployed, addresses
from defaults import BIN, not_staged, verdict

ROLE = "SELECT count(*) FROM pg_roles WHERE rolname = 'clerk'"
a, b, c = addresses(3)
TOML = f"""sites = {{ A = [{a}], B = [{b}], C = [{c}] }}
links = {{ A = {{ B = 5, C = 5 }}, B = {{ C = 5 }} }}
settings.admin_sites = ["A"]
"""


def comes_to(site, count, limit):
    deadline = time.monotonic() + limit
    while (seen := it.ask(site, ROLE, limit=120)) != [(count,)] and time.monotonic() < deadline:
        time.sleep(0.2)
    return seen == [(count,)]


with Deployed(BIN, TOML) as it:
    it.install("A-1", "B-1", "C-1")
    it.ask("A", "CREATE ROLE clerk", limit=120)
    if not comes_to("C", 1, 120):
        not_staged("the role has not reached C")
    it.stop("C-1", how=signal.SIGKILL)
    it.ask("A", "DROP ROLE IF EXISTS clerk", limit=120)
    if not comes_to("B", 0, 120):
        not_staged("the role is not dropped at B")
    it.stop("A-1", "B-1", how=signal.SIGKILL)
    for step in [] if "control" in sys.argv else ["trust", "switch", "shut", "finish"]:
        words = ["deploy", it.file(TOML), "--out", f"{it.tmp}/prod", "--rotate", step, "--unchecked"]
        subprocess.run([BIN, *words], check=True, capture_output=True)
    it.install("B-1", "C-1")
    if not all(it.ask(site, ROLE, limit=120) for site in "BC"):
        not_staged(it.error)
    is_dropped = comes_to("C", 0, 20)
    verdict(not is_dropped, f"the role is dropped at C: {is_dropped}")
