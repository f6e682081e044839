"""A holder that was reseeded after an old disk leaves a former writer's changes out of its feed in silence, and has other `seq`s for good.

C writes row 2 and hands over to B. Its holder A goes back to a disk from before that, and is reseeded. Its rows are then right. But a
consumer with a cursor from before row 2 gets only the later changes, with no 55T04, and A numbers every later change one too low.

Class: wrong
Promise: C165 (a cursor never misses a change in silence), C168 (`seq` is the same at every copy), C167 (a cursor holds at any copy).
Cause: the reseed now brings former writers' rows (`Whose::OwnAndInherited`), but its end names only the writer's own strands of the feed
(crates/core/src/leader/streams/reseed.rs:247, `state.feed.ends_of(context.site)`; site/feed.rs:117). So C's strand stays where the old disk had it.
Control: `control` copies the disk after row 2.
"""

import shutil
import sys
import time

from _takeover import fault, patiently
from defaults import cluster, not_staged, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB = { C = 20 }\n[copies.slots]\nC = ["A"]\n[settings]\norder = ["B", "C", "A"]\n'
EXACT = "SET tidemark.max_lag = 0; "
ROWS, CURSOR = EXACT + "SELECT n FROM slots WHERE port = 'C' ORDER BY n", EXACT + "SELECT tidemark.feed_cursor('slots', 'C')"
FEED = EXACT + "SELECT seq, key->>'n' FROM tidemark.changes('slots', 'C', '{}'::text, 100)"

with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    a, b, c = (sites[it] for it in "ABC")
    disk = a["nodes"][0]["data_dir"]
    patiently(b, "CREATE TABLE slots (port text, n integer, PRIMARY KEY (port, n))", 60)
    for n in 1, 2:
        patiently(c, ROWS), patiently(c, f"INSERT INTO slots VALUES ('C', {n})")
        len(patiently(a, ROWS)) == n or not_staged("A lacks a row")
        if n == 1:
            cursor = patiently(a, CURSOR)[0][0]
        if n == 1 + ("control" in sys.argv):
            (
                time.sleep(1),
                fault(folder, "kill", "A"),
                shutil.copytree(disk, f"{folder}/old"),
                fault(folder, "start", "A"),
                patiently(a, ROWS),
            )
    time.sleep(2)
    (done := tidemark(folder, "retire", "C", "--heir", "B", "--yes")).returncode and not_staged(done.stderr)
    time.sleep(12)
    fault(folder, "kill", "A"), shutil.rmtree(disk), shutil.move(f"{folder}/old", disk), fault(folder, "start", "A")
    (rows := patiently(a, ROWS, 40)) == [(1,), (2,)] or not_staged(f"A was not reseeded: {rows}")
    patiently(b, "INSERT INTO slots VALUES ('C', 3)")
    at_b, at_a = (patiently(it, FEED.format(cursor)) for it in (b, a))
    newest = patiently(a, FEED.format(patiently(b, CURSOR)[0][0]))
    verdict(
        at_a not in (at_b, "55T04") or newest != [],
        f"after the cursor B gives {at_b} and A {at_a}; B's newest cursor gets {newest} at A",
    )
