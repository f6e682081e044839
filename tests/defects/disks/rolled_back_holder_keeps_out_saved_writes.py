"""A holder is back on a disk from before an `apply` that gave it one more copy, and the owner is lost before the reseed.
`retire --backup URL` keeps the holder's OTHER, old copy as it is, and loads none of the later writes, although they were saved.

Severity: loss. A deleted row is back and an inserted one is gone. The rows are called "older", as any that the backup then completes.
Promise: docs/continuous-backups.md: the heir gets the port's rows as of its last saved second. None of the three exceptions there applies.
6da57b33 refuses this retirement and changes nothing (rolled_back_survivor_blocks_lost_ports_backup). Since 27617017 it ends with the loss.
Cause, by reading: with `lost_rows`, `Inbox` (crates/core/src/site/inboxes.rs:163) offers all of the writer's copies with `StreamEnd::NOTHING`,
unclean, and last updates at Position::MIN, also those that are exact up to the old disk's place in the stream.
Smallest safe fix: for the copies that the old disk had under the same writer, tell the real `last_update` and end.
With `control`, A keeps its own disk. With `no_apply`, it goes back, but loses no change of placement.
"""

import shutil
import sys
import time

from _continuous import apply, await_saved, store
from _limits import must, patiently, said
from defaults import cluster, connect, not_staged, sql, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 5, C = 5 }\nB.C = 5\n[backup]\nto = "%s"\n[copies.slots]\nB = ["A"]\n'
ROWS = "SET tidemark.max_lag = 0; SELECT n FROM slots WHERE port = 'B' ORDER BY n"

with store() as (_, url), cluster(CLUSTER % url) as (folder, sites):
    a, disk = sites["A"], sites["A"]["nodes"][0]["data_dir"]
    sql(
        b := connect(sites["B"]),
        "CREATE TABLE slots (port text, n int, PRIMARY KEY (port, n)); CREATE TABLE notes (port text PRIMARY KEY) WITH (tidemark.owner_column = port)",
    )
    sql(b, "INSERT INTO slots VALUES ('B', 0), ('B', 1)")
    patiently(a, ROWS) == [(0,), (1,)] or not_staged("A lacks the rows")
    time.sleep(1), must(folder, "fault", "kill", "A"), shutil.copytree(disk, f"{folder}/old"), must(folder, "fault", "start", "A")
    patiently(a, "SELECT 1"), sql(b, "DELETE FROM slots WHERE port = 'B' AND n = 1; INSERT INTO slots VALUES ('B', 2)")
    if "no_apply" not in sys.argv:
        apply(folder, CLUSTER % url + '[copies.notes]\nB = ["A"]\n').check_returncode()
    sql(b, ROWS), await_saved(url, b), must(folder, "fault", "kill", "A,B")
    if "control" not in sys.argv:
        shutil.rmtree(disk), shutil.move(f"{folder}/old", disk)
    must(folder, "fault", "start", "A"), patiently(a, "SELECT 1"), time.sleep(2)
    retire = ["retire", "B", "--heir", "C", "--yes", "--lost", "--backup", url]
    if "--accept" in (told := said(must(folder, *retire))):
        must(folder, *retire, "--accept")
    rows = patiently(sites["C"], ROWS)
print(told)
verdict(rows != [(0,), (2,)], f"B had saved the rows 0 and 2, and the heir has {rows}")
