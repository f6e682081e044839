"""A site comes back on an older copy of its data folder, which lacks no write. It serves, but never saves again.

Class: promise
Promise: docs/continuous-backups.md: a copy that has all the saved writes is taken for the cluster.
Cause: `Origin::may_replace` goes by log entries, and an idle site makes those too.
Right outcome: it saves again.
"""

import shutil
import time

from _continuous import await_saved, store
from _limits import becomes, must, patiently
from defaults import cluster, connect, sql, tidemark, verdict

with store() as (_, url), cluster(f'[sites]\nA = 1\n[backup]\nto = "{url}"\n', "--memory", "256") as (folder, sites):
    disk = sites["A"]["nodes"][0]["data_dir"]
    (
        sql(a := connect(sites["A"]), "CREATE TABLE sales (port text PRIMARY KEY) WITH (tidemark.owner_column = port)"),
        await_saved(url, a),
    )
    must(folder, "fault", "kill", "A"), shutil.copytree(disk, f"{folder}/old"), must(folder, "fault", "start", "A")
    patiently(sites["A"], "SELECT 1"), time.sleep(3), sql(a := connect(sites["A"]), "TABLE sales"), await_saved(url, a)
    must(folder, "fault", "kill", "A"), shutil.rmtree(disk), shutil.move(f"{folder}/old", disk)
    must(folder, "fault", "start", "A"), patiently(sites["A"], "SELECT 1")
    has_stopped = becomes(lambda: "lacks writes" in tidemark(folder, "status").stdout, 90)
    if not has_stopped:
        sql(a := connect(sites["A"]), "TABLE sales"), await_saved(url, a)
verdict(bool(has_stopped), f"it saves no more: {has_stopped}")
