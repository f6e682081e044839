"""`check` begins again at each change of a site's leader, and gives up after five.

Class: promise
Promise: docs/monitoring.md: `check` compares all that every site holds.
Cause: only a pass in the background left a bookmark for the next leader (crates/core/src/compare/coordinator.rs).
Right outcome: it ends, although no leader lasts half as long, and has compared each row once.
"""

from _leaders import DIGEST, TABLE, leaders_outlasted, load, running
from _limits import becomes, must, patiently
from defaults import cluster, not_staged, verdict

CLUSTER = '[sites]\nA = 1\nB = 3\n[links]\nA = { B = 300 }\n[copies.slots]\nA = ["B"]\n'

with cluster(CLUSTER) as (folder, sites):
    patiently(sites["A"], TABLE, 60)
    load(sites["A"], 1000, "repeat('x', 100000)", 20)
    becomes(lambda: patiently(sites["B"], DIGEST) == patiently(sites["A"], DIGEST), 120) or not_staged("B has no copy")
    control = must(folder, "check", "--site", "B").stdout
    with running(folder, "check", "--site", "B") as check:
        count = leaders_outlasted(folder, sites, "B", 9, lambda: check.poll() is not None)
        said = check.stdout.read() if count is not None else None
    if count == 0:
        not_staged("the check was too quick")
    verdict(said != control, f"under {count} leaders the check says {said!r}, and under one {control!r}")
