"""A holder that goes back to an old disk within a second or so of a handover lacks the retired port's rows for good. `status` says "All is well".

C writes row 2 and hands over to B. Its holder A stops just as `retire` ends, and comes back on a disk from before row 2.
B writes row 3. Exact reads at A then give 1 and 3, for ever.

Class: wrong
Promise: B3, C9 (a gap-free prefix); journal/bugs/rolled_back_holder_is_overlooked_by_heir.md calls this fixed.
Cause: `Outbox::has_gone_back` (crates/core/src/site/outbox.rs:122) goes by what the holder had confirmed at the last garbage collection. If that
has yet to take in the heir's empty notice (`mark_inheritance`, leader/changing.rs:167), the notice is just sent again, and there is no reseed.
The holder knows that it has skipped a change (`is_missed`, site/course.rs:84), but asks for nothing.
It is a race with that collection, so a run may say OK.
Control: `control` waits for 12 s before it stops A.
"""

import shutil
import sys
import time

from _takeover import fault, patiently
from defaults import cluster, not_staged, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB = { C = 20 }\n[copies.slots]\nC = ["A"]\n[settings]\norder = ["B", "C", "A"]\n'
ROWS = "SET tidemark.max_lag = 0; SELECT n FROM slots WHERE port = 'C' ORDER BY n"

with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    a, b, c = (sites[it] for it in "ABC")
    disk = a["nodes"][0]["data_dir"]
    patiently(b, "CREATE TABLE slots (port text, n integer, PRIMARY KEY (port, n))", 60)
    for n in 1, 2:
        patiently(c, ROWS), patiently(c, f"INSERT INTO slots VALUES ('C', {n})")
        len(patiently(a, ROWS)) == n or not_staged("A lacks a row")
        if n == 1:
            (
                time.sleep(1),
                fault(folder, "kill", "A"),
                shutil.copytree(disk, f"{folder}/old"),
                fault(folder, "start", "A"),
                patiently(a, ROWS),
            )
    time.sleep(2)
    (done := tidemark(folder, "retire", "C", "--heir", "B", "--yes")).returncode and not_staged(done.stderr)
    time.sleep(12 * ("control" in sys.argv))
    fault(folder, "kill", "A"), shutil.rmtree(disk), shutil.move(f"{folder}/old", disk)
    fault(folder, "start", "A")
    patiently(b, "INSERT INTO slots VALUES ('C', 3)") == 1 or not_staged("B cannot write")
    time.sleep(15)
    rows = patiently(a, ROWS)
    verdict(
        rows != [(1,), (2,), (3,)],
        f"after 15 s an exact read at A gets {rows}; status: {tidemark(folder, 'status').stdout.splitlines()[0]}",
    )
