#!/usr/bin/python3
"""A cluster and a copy of its folder save to one place. The copy may take the first's writes for a gap, and a restore would then give the copy's.

docs/continuous-backups.md: "It has exactly the transactions up to one position".
"""

import json
import shutil
import tempfile
import time

from common import cluster, connect, not_staged, sql, tidemark, verdict


def started(folder):
    if (up := tidemark(folder, "up", "--detach", "--new-ports")).returncode:
        not_staged(up.stderr)
    return connect(json.load(open(f"{folder}/endpoints.json"))["sites"]["A"])


with tempfile.TemporaryDirectory() as tmp:
    url, copy = f"file://{tmp}/store", f"{tmp}/copy"
    with cluster(f'[sites]\nA = 1\n[backup]\nto = "{url}"\nevery = "200ms"\n') as (folder, sites):
        sql(connect(sites["A"]), "CREATE TABLE t (o text, id int, whose int, PRIMARY KEY (o, id))")
        time.sleep(1)
        tidemark(folder, "down")
        shutil.copytree(folder, copy)
        try:
            both, deadline, count, is_reported = [started(folder), started(copy)], time.monotonic() + 15, 0, False
            while not is_reported and time.monotonic() < deadline:
                # The copy's log must get ahead, or it takes itself for a leader that has been replaced.
                for whose in [0] + [1] * 100:
                    count += 1
                    sql(both[whose], f"INSERT INTO t VALUES ('A', {count}, {whose})")
                is_reported = any("a copy of this cluster" in tidemark(it, "status", "--json").stdout for it in (folder, copy))
        finally:
            tidemark(copy, "down")
    new = f"{tmp}/new"
    try:
        refusal = tidemark(new, "restore", url, "--no-start").stderr
        writers = sql(started(new), "SELECT DISTINCT whose FROM t")
        verdict(writers != [(0,)] or not is_reported, f"{is_reported=}, {writers=}, {refusal=}")
    finally:
        tidemark(new, "down")
