"""A site's disks go back to a snapshot, so each data folder is the same inode as before. The site hides a saved write behind a new backup.

Class: loss
Promise: docs/continuous-backups.md: a folder that lacks saved writes saves nothing until `backup --resume`.
Cause: only a folder with a new inode was asked whether it lacks a saved write.
Right outcome: `status` says so under each leader, and `restore` has the write until the operator gives it up. Disks that lack none save again.
"""

import shutil
from pathlib import Path

from _continuous import await_saved, becomes, is_saved, position, restored, said, store
from _limits import must, patiently
from defaults import cluster, connect, leader, sql, tidemark, verdict


def write(number):
    patiently(sites["A"], f"INSERT INTO sales VALUES ('A', {number}) ON CONFLICT DO NOTHING", 60)
    sql(connection := connect(sites["A"]), "UPDATE sales SET n = n")
    return connection


def go_back_after(event):
    must(folder, "fault", "kill", "A")
    for disk in disks:
        shutil.copytree(disk, f"{disk}.old")
    must(folder, "fault", "start", "A"), event(), must(folder, "fault", "kill", "A")
    for disk in disks:
        for entry in disk.iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
        shutil.copytree(f"{disk}.old", disk, dirs_exist_ok=True), shutil.rmtree(f"{disk}.old")
    must(folder, "fault", "start", "A")


def save_idle_time():
    patiently(sites["A"], "SELECT count(*) FROM sales", 60)
    sql(connection := connect(sites["A"]), "SET tidemark.max_lag = 0; SELECT count(*) FROM sales"), await_saved(url, connection)


def is_refused(number):
    at = position(write(number))
    becomes(lambda: "lacks writes" in said(tidemark(folder, "status")) or is_saved(url, at, limit=0), 60)
    return not is_saved(url, at, limit=0)


def saves():
    return becomes(lambda: is_saved(url, position(write(1)), limit=5), 60)


for count in (1, 3):
    with store() as (_, url), cluster(f'[sites]\nA = {count}\n[backup]\nto = "{url}"\n', "--memory", "256") as (folder, sites):
        nodes = sites["A"]["nodes"]
        disks = [Path(node["data_dir"]) for node in nodes]
        sql(connect(sites["A"]), "CREATE TABLE sales (port text, n int, PRIMARY KEY (port, n))"), await_saved(url, write(1))
        go_back_after(save_idle_time)
        saves() or verdict(True, f"{count} nodes that lack no write save no more: {said(tidemark(folder, 'status'))}")
        go_back_after(lambda: await_saved(url, write(2)))
        refused = is_refused(3)
        must(folder, "fault", "kill", name := leader(folder, "A", nodes)["name"]), must(folder, "fault", "start", name)
        refused &= is_refused(4)
        with restored(url) as (done, _, new):
            rows = patiently(new["A"], "SELECT n FROM sales ORDER BY n") if new else said(done)
        must(folder, "backup", "--resume")
        if (seen := (refused, rows, saves())) != (True, [(1,), (2,)], True):
            verdict(True, f"with {count} nodes, whether it refuses, what is restored, and whether it saves again: {seen}")
verdict(False, "the saved write stays until it is given up")
