"""A holder comes back on a disk from before `apply` gave it its copy, and the owner is lost before the reseed. `retire --backup` keeps
that empty copy as "older", loads none of the rows that the backup has, and the heir confirms the requests that wrote them.

Class: loss
Promise: docs/lost-port.md: from the backup come the rows that nobody had a copy of. docs/continuous-backups.md: a copy that ends before
the backup gets the later writes. docs/request-ids.md: the first answer only if all its writes were kept.
Cause: since 0c3a009a the holder adopts the missed placement with `unfilled` copies (crates/core/src/leader/changing.rs:148), but only notes
from when they are exact. To the retirement it offers them as copies that are whole through its old place in the stream, so
`Loss::cuts` (crates/base/src/placement/cuts.rs:120) gives `has_copy` and a `through` that covers rows which came only by the lost fill.
With `control`, A restarts on its own disk. With `url`, the backup is the continuous one, which gives the same unless it meets
rolled_back_survivor_blocks_lost_ports_backup.
"""

import shutil
import sys
import time

from _continuous import apply, await_saved, store
from _limits import must, patiently
from defaults import cluster, connect, sql, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 5, C = 5 }\nB.C = 5\n[backup]\nto = "%s"\n'
SELL = "SET tidemark.request_id = 'sale'; INSERT INTO sales VALUES ('B', 1) RETURNING random()"
SALES = "SET tidemark.max_lag = 0; SELECT n FROM sales WHERE port = 'B'"

with store() as (_, url), cluster(CLUSTER % url, "--memory", "256") as (folder, sites):
    disk = sites["A"]["nodes"][0]["data_dir"]
    sql(b := connect(sites["B"]), "CREATE TABLE sales (port text, n int, PRIMARY KEY (port, n)); CREATE TABLE rates (n int)")
    first = sql(b, SELL)
    sql(b, "INSERT INTO rates VALUES (1)"), time.sleep(2)
    must(folder, "fault", "kill", "A"), shutil.copytree(disk, f"{folder}/old"), must(folder, "fault", "start", "A")
    patiently(sites["A"], "SELECT 1"), apply(folder, CLUSTER % url + '[standby]\nB = "A"\n').check_returncode()
    patiently(sites["A"], SALES), await_saved(url, b), must(folder, "backup", monday := f"{folder}/../monday")
    must(folder, "fault", "kill", "A"), must(folder, "fault", "kill", "B")
    if "control" not in sys.argv:
        shutil.rmtree(disk), shutil.move(f"{folder}/old", disk)
    must(folder, "fault", "start", "A"), patiently(sites["A"], "SELECT 1"), time.sleep(5)
    backup = ["--backup", url] if "url" in sys.argv else ["--backup", monday, "--give-up-saved-writes"]
    retire = ["retire", "B", "--heir", "A", "--yes", *backup]
    done = must(folder, *retire, "--lost")
    if "--accept" in done.stdout:
        must(folder, *retire, "--accept")
    rows, again = patiently(sites["A"], SALES), patiently(sites["A"], SELL)
told = [it.strip() for it in done.stdout.splitlines() if "sales" in it or it.startswith(("Kept", "Incomplete"))]
verdict(rows != [(1,)], f"retire says {told}; the heir has the sales {rows}; the repeat of {first} gets {again}")
