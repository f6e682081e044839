"""A site that has never written comes back on a disk that is a few seconds old. It serves, but never saves again, saying that it "lacks
writes which the site has saved". So no later position can be restored, and `retire --backup URL` of another port is refused for good.

Class: hang
Promise: CHANGELOG.md: a site whose disks have gone back, and lack no write, goes on. docs/continuous-backups.md: only a copy that lacks
saved writes saves nothing, and a lost port's rows come from its last saved second.
Cause: crates/archive/src/saver.rs:206 goes by log entries, and not by writes. `choose_for` (crates/archive/src/inventory/salvage.rs:90)
then waits for a survivor that can never catch up. Another `to` does not help, since B's rows are at the old one.
With `control`, A restarts on its own disk.
"""

import shutil
import sys
import time

from _continuous import await_saved, said, store
from _limits import must, patiently
from defaults import cluster, connect, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 5, C = 5 }\nB.C = 5\n[backup]\nto = "%s"\n'

with store() as (_, url), cluster(CLUSTER % url, "--memory", "256") as (folder, sites):
    disk = sites["A"]["nodes"][0]["data_dir"]
    sql(b := connect(sites["B"]), "CREATE TABLE sales (port text, n int, PRIMARY KEY (port, n))"), await_saved(url, b)
    must(folder, "fault", "kill", "A"), shutil.copytree(disk, f"{folder}/old"), must(folder, "fault", "start", "A")
    patiently(sites["A"], "SELECT 1"), time.sleep(3)
    sql(b, "INSERT INTO sales VALUES ('B', 1)"), await_saved(url, b), must(folder, "fault", "kill", "A")
    if "control" not in sys.argv:
        shutil.rmtree(disk), shutil.move(f"{folder}/old", disk)
    must(folder, "fault", "start", "A"), patiently(sites["A"], "SELECT 1"), time.sleep(5)
    must(folder, "fault", "kill", "B")
    for _ in range(6):
        if not (
            done := tidemark(folder, "retire", "B", "--heir", "C", "--yes", "--lost", "--backup", url, "--accept")
        ).returncode:
            break
        time.sleep(2)
    why = [it for it in tidemark(folder, "status").stdout.splitlines() if "BACKUP" in it]
    rows = patiently(sites["C"], "SELECT n FROM sales WHERE port = 'B'", 1)
verdict(rows != [(1,)], f"the heir has {rows}. {said(done) * done.returncode} {why}")
