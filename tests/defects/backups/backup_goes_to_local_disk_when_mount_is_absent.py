"""A node that starts while the backup's mount is absent saves to its own disk, and `status` shows a sound backup.

Class: loss
Promise: docs/continuous-backups.md: "`status` says when a backup fails", and nodes catch up once the store is back.
Cause: a mount that has failed is an empty folder, which `Saver::take_office` took for that of a site that has never saved.
Right outcome: it saves nothing there, says so, and catches up when the mount is back. In a store that has really been emptied, it begins
anew on the operator's word. An exchange of two folders stands in for the mount.
"""

import os
import pathlib

from _continuous import await_saved, becomes, exchange, is_saved, position, said, store
from _limits import must, patiently, up
from defaults import cluster, connect, sql, tidemark, verdict


def write(number):
    patiently(sites["A"], f"INSERT INTO notes VALUES ('A', {number})")
    sql(connection := connect(sites["A"]), "UPDATE notes SET id = id")
    return position(connection)


def is_told():
    return becomes(lambda: "BACKUP" in (it := said(tidemark(folder, "status"))) and "is gone" in it, 30)


with store() as (path, url), cluster(f'[sites]\nA = 3\n[backup]\nto = "{url}/backups"\n', "--memory", "256") as (folder, sites):
    url += "/backups"
    sql(a := connect(sites["A"]), "CREATE TABLE notes (port text, id integer, PRIMARY KEY (port, id))"), await_saved(url, a)
    must(folder, "down"), os.mkdir(other := f"{path}.other"), exchange(path, other)
    sites = up(folder)
    at, seen = write(1), [is_told()]
    seen.append(not any(it.is_file() for it in pathlib.Path(path).rglob("*")))
    exchange(path, other), seen.append(is_saved(url, at, limit=40))
    exchange(path, other), seen.append(is_told())
    tidemark(folder, "backup", "--resume")
    seen.append(becomes(lambda: is_saved(url, write(2), limit=5), 60))
verdict(not all(seen), f"it is told, keeps off the bare folder, catches up, is told again, and begins anew: {seen}")
