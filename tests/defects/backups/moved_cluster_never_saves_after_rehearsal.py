"""A cluster whose folder was once moved to another disk never saves again after a rehearsal on a current copy. `restore` gives the copy's rows.

Class: loss
Promise: docs/continuous-backups.md: a copy that has all saved writes "is taken for the cluster until that starts again".
Cause: crates/server/src/backup.rs, `is_copy`: `origin` is never renewed, so a moved folder is a copy for ever, and saver.rs refuses it.
The copy is let in by mistake, with `backup --resume`. The real cluster then lacks a saved write, so it takes the same word.
Right outcome: the real cluster saves again, as one does that was never moved, which is the control.
"""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor

from _continuous import await_saved, becomes, check, position, restored, said, store
from _limits import must, patiently, up
from defaults import cluster, connect, not_staged, sql, tidemark, verdict


def write(site, who):
    patiently(site, f"INSERT INTO t VALUES ('A', '{who}')")
    sql(connection := connect(site), "UPDATE t SET who = who")
    return connection


def run(is_moved):
    with store() as (_, url), cluster(f'[sites]\nA = 1\n[backup]\nto = "{url}"\n') as (folder, sites):
        copy = f"{folder}.copy"
        sql(connect(sites["A"]), "CREATE TABLE t (port text, who text, PRIMARY KEY (port, who))")
        await_saved(url, write(sites["A"], "first"))
        must(folder, "down")
        if is_moved:  # As `mv` does between disks.
            shutil.copytree(folder, copy), shutil.rmtree(folder), os.rename(copy, folder)
        await_saved(url, write(up(folder)["A"], "second"))
        must(folder, "down"), shutil.copytree(folder, copy)
        try:
            rehearsal = write(up(copy)["A"], "rehearsal")
            must(copy, "backup", "--resume"), await_saved(url, rehearsal)
        finally:
            tidemark(copy, "down")
        at = position(write(up(folder)["A"], "third"))
        becomes(lambda: "lacks writes" in said(tidemark(folder, "status")), 60) or verdict(True, "it saves over the copy unasked")
        must(folder, "backup", "--resume")
        becomes(lambda: check(url).stdout.partition(" as of ")[2] > at, 40)
        with restored(url) as (done, _, new):
            rows = patiently(new["A"], "SELECT who FROM t ORDER BY who") if new else said(done)
        return rows, said(tidemark(folder, "status"))[-300:]


RIGHT = [("first",), ("second",), ("third",)]
(control, _), (rows, told) = ThreadPoolExecutor().map(run, [False, True])
control == RIGHT or not_staged(f"never moved: {control}")
verdict(rows != RIGHT, f"restored: {rows}; status: {told}")
