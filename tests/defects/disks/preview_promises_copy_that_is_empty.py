"""Before the operator consents, `retire` says that A has an older copy. Once the port is removed for good, it says that ALL those rows are lost.

A is back on a disk from before the `apply` that gave it the copy, and knows by then that it has nothing of it.
Severity: other (consent to an irreversible step is asked on a wrong account; `--accept` then stops with "not what was shown at the start").
Promise: docs/lost-port.md: `retire` first shows what would be lost. 6da57b33 promises the copy too; 27617017 mends only the second account.
Cause: `Inbox::end` (crates/core/src/site/inboxes.rs:167) tells `lost.at_removal`, which is None until the writer has been removed.
Smallest fix: give `LostRows::unfilled` in the status, and have the preview leave those holders out.
With `control`, A keeps its own disk.
"""

import shutil
import sys
import time

from _continuous import apply
from _limits import must, patiently
from defaults import cluster, not_staged, tidemark, verdict

CLUSTER = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 5, C = 5 }\nB.C = 5\n"
with cluster(CLUSTER) as (folder, sites):
    disk = sites["A"]["nodes"][0]["data_dir"]
    (
        patiently(
            sites["B"],
            "CREATE TABLE notes (port text PRIMARY KEY) WITH (tidemark.owner_column = port); INSERT INTO notes VALUES ('B')",
        ),
        time.sleep(1),
    )
    must(folder, "fault", "kill", "A"), shutil.copytree(disk, f"{folder}/old"), must(folder, "fault", "start", "A")
    patiently(sites["A"], "SELECT 1"), apply(folder, CLUSTER + '[copies.notes]\nB = ["A"]\n').check_returncode()
    must(folder, "fault", "kill", "A,B")
    if "control" not in sys.argv:
        shutil.rmtree(disk), shutil.move(f"{folder}/old", disk)
    must(folder, "fault", "start", "A"), patiently(sites["A"], "SELECT 1"), time.sleep(3)
    done = tidemark(folder, "retire", "B", "--heir", "C", "--yes", "--lost", "--accept")
told = [it.strip() for it in done.stdout.splitlines() if "notes, rows of B" in it] or not_staged(done.stderr)
verdict(len(set(told)) > 1, f"retire exits with {done.returncode}, and says {told}")
