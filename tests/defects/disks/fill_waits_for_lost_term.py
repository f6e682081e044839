"""A fill stands still once its source has gone back to a disk with an earlier term, although that has lost no write.

Class: promise
Promise: docs/changing-the-cluster.md: "the cluster carries the change on by itself".
Cause: a holder takes the first chunk of an attempt only if its term is the latest (crates/core/src/leader/changing.rs).
Right outcome: `apply` ends, and the copy is right.
"""

import shutil
import time
from pathlib import Path

from _leaders import DIGEST, TABLE, load, running
from _limits import becomes, must, patiently
from defaults import cluster, not_staged, tidemark, verdict

SITES = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n"

with cluster(SITES) as (folder, sites):
    disk = sites["A"]["nodes"][0]["data_dir"]
    patiently(sites["A"], TABLE, 60)
    load(sites["A"], 12_000)
    must(folder, "fault", "thin", "B", "1000")
    Path(folder, "new.toml").write_text(SITES + '[copies.slots]\nA = ["B"]\n')
    with running(folder, "apply", f"{folder}/new.toml"):
        becomes(lambda: "rows from A" in tidemark(folder, "status", "--json").stdout, 60) or not_staged("no fill has begun")
    time.sleep(3)
    for restart in range(3):
        must(folder, "fault", "kill", "A")
        if restart == 0:
            shutil.copytree(disk, f"{folder}/old")
        must(folder, "fault", "start", "A"), patiently(sites["A"], "SELECT 1", 60), time.sleep(2)
    "rows from A" in tidemark(folder, "status", "--json").stdout or not_staged("the fill was too quick")
    must(folder, "fault", "kill", "A"), shutil.rmtree(disk), shutil.move(f"{folder}/old", disk)
    must(folder, "fault", "start", "A"), must(folder, "fault", "thin", "B", "0")
    original = patiently(sites["A"], DIGEST, 60)
    has_copy = becomes(lambda: patiently(sites["B"], DIGEST, 1) == original, 60)
    verdict(not has_copy, f"A has {original}, and B {patiently(sites['B'], DIGEST, 1)}")
