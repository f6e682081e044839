"""A site is put back on an older copy of its data folder, which lacks a saved write. It must not hide that write behind a newer backup.

Class: loss
Promise: docs/continuous-backups.md: a folder that is put back saves again only if it lacks no saved write, or after `backup --resume`.
Cause: none. This guards the other side of rolled_back_site_saves_no_more.
Right outcome: `restore` has the write until the operator gives it up, and the site then saves again.
"""

import shutil

from _continuous import await_saved, becomes, is_saved, position, restored, said, store
from _limits import must, patiently
from defaults import cluster, connect, sql, tidemark, verdict


def write(number):
    patiently(sites["A"], f"INSERT INTO sales VALUES ('A', {number}) ON CONFLICT DO NOTHING")
    sql(connection := connect(sites["A"]), "UPDATE sales SET n = n")
    return connection


with store() as (_, url), cluster(f'[sites]\nA = 1\n[backup]\nto = "{url}"\n', "--memory", "256") as (folder, sites):
    disk = sites["A"]["nodes"][0]["data_dir"]
    sql(connect(sites["A"]), "CREATE TABLE sales (port text, n int, PRIMARY KEY (port, n))"), await_saved(url, write(1))
    must(folder, "fault", "kill", "A"), shutil.copytree(disk, f"{folder}/old"), must(folder, "fault", "start", "A")
    await_saved(url, write(2)), must(folder, "fault", "kill", "A"), shutil.rmtree(disk), shutil.move(f"{folder}/old", disk)
    must(folder, "fault", "start", "A"), write(3)
    is_told = becomes(lambda: "lacks writes" in said(tidemark(folder, "status")), 60)
    with restored(url) as (done, _, new):
        rows = patiently(new["A"], "SELECT n FROM sales ORDER BY n") if new else said(done)
    tidemark(folder, "backup", "--resume")
    saves = becomes(lambda: is_saved(url, position(write(4)), limit=5), 60)
verdict((is_told, rows, saves) != (True, [(1,), (2,)], True), f"it is told: {is_told}; restored: {rows}; it saves again: {saves}")
