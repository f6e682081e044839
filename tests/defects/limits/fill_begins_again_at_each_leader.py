"""A new copy's fill begins again at each change of its writer's leader, so a large one never ends.

Class: promise
Promise: docs/changing-the-cluster.md: a copy can be added to a table that exists, and a change goes on through failovers.
Cause: only the leader's memory had the place of the scan (crates/core/src/leader/control/change/fill.rs).
Right outcome: `apply` ends, although no leader lasts a third as long as the fill, and the copy is right.
"""

from pathlib import Path

from _leaders import DIGEST, TABLE, leaders_outlasted, load, running
from _limits import must, patiently
from defaults import cluster, not_staged, verdict

SITES = "[sites]\nA = 3\nB = 1\n[links]\nA = { B = 10 }\n"

with cluster(SITES) as (folder, sites):
    patiently(sites["A"], TABLE, 60)
    load(sites["A"], 12_000)
    must(folder, "fault", "thin", "B", "2000")
    Path(folder, "new.toml").write_text(SITES + '[copies.slots]\nA = ["B"]\n')

    def change_a_row(term):
        patiently(sites["A"], f"UPDATE slots SET pad = '' WHERE port = 'A' AND id IN ({term}, {11_000 + term})")

    with running(folder, "apply", f"{folder}/new.toml") as apply:
        count = leaders_outlasted(folder, sites, "A", 5, lambda: apply.poll() is not None, change_a_row)
    if count in (0, 1):
        not_staged("the fill was too quick")
    original, copy = (patiently(sites[it], DIGEST) for it in "AB")
    verdict(count is None or copy != original, f"the fill outlasted {count} leaders. A has {original}, and B {copy}")
