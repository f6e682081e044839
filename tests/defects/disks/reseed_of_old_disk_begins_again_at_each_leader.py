"""The reseed of a holder that has gone back to an old disk begins again at each change of its writer's leader.

Class: promise
Promise: docs/failures.md: "A reseed ends while its writer goes on writing, if the link between them is faster than the writes."
Cause: only the leader's memory had the places of the scan and of the roll (crates/core/src/leader/streams/reseed.rs).
Right outcome: it ends, and the copy lacks the rows whose deletions the writer has forgotten.
"""

import shutil
import time

from _leaders import DIGEST, TABLE, leaders_outlasted, load
from _limits import becomes, must, patiently
from defaults import cluster, not_staged, verdict

CLUSTER = '[sites]\nA = 3\nB = 1\n[links]\nA = { B = 10 }\n[copies.slots]\nA = ["B"]\n'

with cluster(CLUSTER) as (folder, sites):
    disk = sites["B"]["nodes"][0]["data_dir"]

    def is_copied():
        return isinstance(copy := patiently(sites["B"], DIGEST, 0.1), list) and copy == patiently(sites["A"], DIGEST)

    def delete_rows(term):
        patiently(sites["A"], f"DELETE FROM slots WHERE port = 'A' AND id IN ({term}, {15_000 + term})")

    patiently(sites["A"], TABLE, 60)
    load(sites["A"], 2000)
    becomes(is_copied, 60) or not_staged("B has no copy")
    must(folder, "fault", "kill", "B"), shutil.copytree(disk, f"{folder}/old"), must(folder, "fault", "start", "B")
    load(sites["A"], 16_000)
    patiently(sites["A"], "DELETE FROM slots WHERE port = 'A' AND id % 7 = 0", 60)
    becomes(is_copied, 60) or not_staged("B has not caught up")
    time.sleep(8)
    must(folder, "fault", "kill", "B"), shutil.rmtree(disk), shutil.move(f"{folder}/old", disk)
    must(folder, "fault", "start", "B"), patiently(sites["B"], "SELECT 1", 60), must(folder, "fault", "thin", "B", "2200")
    count = leaders_outlasted(folder, sites, "A", 7, is_copied, delete_rows)
    if count in (0, 1):
        not_staged("there was no long reseed")
    verdict(count is None, f"the reseed outlasted {count} leaders")
