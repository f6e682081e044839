"""A copy of a cluster's folder is started for a rehearsal. It saves into the real cluster's backup, and `restore` then gives the rehearsal's rows as the real ones.

Class: loss
Promise: docs/continuous-backups.md: a restore "has exactly the transactions up to one position", and `--history` "Chooses among several clusters
that have saved to one URL". All backup settings are the defaults.
Cause: `Saver::take_office` (crates/archive/src/saver.rs) takes a chain that its log does not continue for a gap, even while another node adds to it,
and begins a chain beside it. `Inventory::thread` (inventory.rs) then prefers the newest base, which is the copy's.
Right outcome: a restore to a position of the real cluster has that cluster's rows. The copy may refuse to start or to save.
"""

import json
import os
import shutil
import tempfile
import time

from _continuous import give_free_addresses, is_saved
from _limits import must, patiently, restored, said, up
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

COUNT = "SELECT who, count(*) FROM t GROUP BY who ORDER BY who"


def insert(site, low, who):
    return patiently(site, f"INSERT INTO t SELECT 'A', n, '{who}' FROM generate_series({low}, {low + 99}) n")


def run(rehearses):
    with tempfile.TemporaryDirectory() as store, cluster(f'[sites]\nA = 1\n[backup]\nto = "file://{store}"\n') as (folder, sites):
        url, copy = f"file://{store}", f"{folder}.copy"
        (
            patiently(sites["A"], "CREATE TABLE t (port text, id integer, who text, PRIMARY KEY (port, id))"),
            insert(sites["A"], 0, "real"),
        )
        time.sleep(2), must(folder, "down"), shutil.copytree(folder, copy)
        real = up(folder)["A"]
        insert(real, 100, "real")
        time.sleep(2)
        try:
            if rehearses:
                give_free_addresses(copy)
                if not tidemark(copy, "up", "--detach", "--stop-with", str(os.getpid())).returncode:
                    twin = json.load(open(f"{copy}/endpoints.json"))["sites"]["A"]
                    patiently(twin, "DELETE FROM t WHERE port = 'A'"), insert(twin, 900, "rehearsal")
            time.sleep(10)
            sql(a := connect(real), "INSERT INTO t VALUES ('A', 200, 'real')")
            at = sql(a, "SHOW tidemark.position")[0][0]
            time.sleep(4), is_saved(url, at)
            if sql(a, COUNT) != [("real", 201)]:
                not_staged("the real cluster's rows have changed")
            is_well = "All is well" in tidemark(folder, "status").stdout
        finally:
            tidemark(copy, "down")
        with restored(url, "--until", at) as (done, new):
            return patiently(new["A"], COUNT) if new else said(done), is_well


if (control := run(False)[0]) != [("real", 201)]:
    not_staged(f"with no rehearsal: {control}")
rows, is_well = run(True)
verdict(
    rows != control and "--history" not in rows,
    f"the real cluster had {control}, and the restore to its position gave {rows}; its status said that all is well: {is_well}",
)
