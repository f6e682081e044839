#!/usr/bin/python3
"""A cluster that starts again on empty disks saves its emptiness over its continuous backup.

It has the old id, from its cluster file. `take_office` (crates/archive/src/saver.rs) takes the old chain's end for a gap, and begins a new chain
with an empty base that is valid from the first position. `restore` then makes an empty cluster and succeeds, and retention deletes the old chain.
docs/continuous-backups.md: "`--history ID` chooses among several clusters that have saved to one URL". Refusing to choose passes too.
"""

import json
import tempfile
import time

from common import attempt, cluster, connect, not_staged, sql, tidemark, verdict

with tempfile.TemporaryDirectory() as tmp:
    url, new = f"file://{tmp}/store", f"{tmp}/new"
    with cluster(f'[sites]\nA = 1\nB = 1\n[links]\nA = {{ B = 5 }}\n[backup]\nto = "{url}"\n') as (folder, sites):
        a = connect(sites["A"])
        sql(a, "CREATE TABLE t (o text, id int, PRIMARY KEY (o, id))")
        sql(a, "INSERT INTO t VALUES ('A', 1)")
        until = ["--until", sql(a, "SHOW tidemark.position")[0][0]]
        deadline = time.monotonic() + 30
        while tidemark(new, "restore", url, "--check", *until).returncode:
            if time.monotonic() > deadline:
                not_staged("the write was not saved")
            time.sleep(0.3)
        for action in "kill", "wipe", "start":
            tidemark(folder, "fault", action, "A", "B").check_returncode()
        time.sleep(8)
    try:
        restored = tidemark(new, "restore", url)
        if restored.returncode:
            verdict("--history" not in restored.stderr, restored.stderr.replace("\n", " "))
        rows = attempt(connect(json.load(open(f"{new}/endpoints.json"))["sites"]["A"]), "SELECT * FROM t")
        verdict(rows != [("A", 1)], f"the restore succeeds, and reading the table gives {rows}")
    finally:
        tidemark(new, "down")
