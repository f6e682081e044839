"""A reseed begins again at each change of its writer's leader, so a large one never ends.

Class: promise
Promise: docs/failures.md: "A reseed ends while its writer goes on writing, if the link between them is faster than the writes."
Cause: only the leader's memory had the place of the scan (crates/core/src/leader/streams/reseed.rs).
Right outcome: it ends, although no leader lasts a third as long, and the copy is right.
"""

import time

from _leaders import DIGEST, TABLE, leaders_outlasted, load
from _limits import must, patiently
from defaults import attempt, cluster, connect, not_staged, restart_with, verdict

CLUSTER = '[sites]\nA = 3\nB = 1\n[links]\nA = { B = 10 }\n[copies.slots]\nA = ["B"]\n'
LAST_ROW = "SET tidemark.max_lag = 0; SELECT id FROM slots WHERE port = 'A' AND id = 15999"

with cluster(CLUSTER) as (folder, sites):
    for node in sites["A"]["nodes"]:
        restart_with(folder, sites["A"], node, "--stream-kept-mib", "1")
    patiently(sites["A"], TABLE, 60)
    must(folder, "fault", "partition", "A", "B")
    load(sites["A"], 16_000)
    time.sleep(8)
    must(folder, "fault", "thin", "B", "2000"), must(folder, "fault", "heal")
    holder = connect(sites["B"])

    def change_rows(term):
        patiently(sites["A"], f"DELETE FROM slots WHERE port = 'A' AND id IN ({term}, {15_000 + term})")

    count = leaders_outlasted(folder, sites, "A", 4, lambda: attempt(holder, LAST_ROW) == [(15999,)], change_rows)
    if count in (0, 1) or not any("reseeding it" in open(node["log"]).read() for node in sites["A"]["nodes"]):
        not_staged("there was no long reseed")
    original, copy = (patiently(sites[it], DIGEST) for it in "AB")
    verdict(count is None or copy != original, f"the reseed outlasted {count} leaders. A has {original}, and B {copy}")
