#!/usr/bin/python3
"""`restore URL --without SITE` puts that site's older rows under newer constraints, and `--accept` does not look at them.

`seeding::fill` (crates/tidemark/src/commands/backup/continuous/seeding.rs) takes the catalog of the position as it is. Here B cleans its rows after
its backup has stopped, and then a unique index and NOT NULL are added.
docs/backups.md: "Make any unique index that they had broken. `restore` has listed its statement." Refusing to accept passes too.
"""

import glob
import json
import os
import tempfile
import time

from common import cluster, connect, not_staged, sql, tidemark, verdict


def await_saved(connection, *options):
    position, deadline = sql(connection, "SHOW tidemark.position")[0][0], time.monotonic() + 30
    while tidemark(new, "restore", url, "--check", "--until", position, *options).returncode:
        if time.monotonic() > deadline:
            not_staged("the write was not saved")
        time.sleep(0.1)
    time.sleep(0.3)


with tempfile.TemporaryDirectory() as tmp:
    url, new = f"file://{tmp}/store", f"{tmp}/new"
    with cluster(f'[sites]\nA = 1\nB = 1\n[links]\nA = {{ B = 5 }}\n[backup]\nto = "{url}"\n') as (folder, sites):
        a, b = connect(sites["A"]), connect(sites["B"])
        sql(a, "CREATE TABLE t (o text, id int, v int, PRIMARY KEY (o, id))")
        sql(b, "INSERT INTO t VALUES ('B', 1, 7), ('B', 2, 7), ('B', 3, NULL)")
        await_saved(b)
        # From here on B cannot write to the store.
        (of_b,) = glob.glob(f"{tmp}/store/*/B")
        os.rename(of_b, f"{tmp}/of_b")
        try:
            open(of_b, "x").close()
        except FileExistsError:
            not_staged("B has made its folder again")
        sql(b, "DELETE FROM t WHERE o = 'B' AND id > 1")
        sql(a, "CREATE UNIQUE INDEX once ON t (o, v)")
        sql(a, "ALTER TABLE t ALTER v SET NOT NULL")
        await_saved(a, "--without", "B")
    os.remove(of_b)
    os.rename(f"{tmp}/of_b", of_b)
    try:
        if "must be accepted" not in tidemark(new, "restore", url, "--without", "B").stderr:
            not_staged("the restore did not close B's rows")
        is_accepted = tidemark(new, "restore", "--accept").returncode == 0
        b = connect(json.load(open(f"{new}/endpoints.json"))["sites"]["B"])
        values = [v for (v,) in sql(b, "SELECT v FROM t")]
        is_unique = sql(
            b, "SELECT indisunique AND indisvalid FROM pg_index JOIN pg_class ON oid = indexrelid WHERE relname = 'once'"
        ) == [(True,)]
        is_not_null = sql(b, "SELECT attnotnull FROM pg_attribute WHERE attrelid = 't'::regclass AND attname = 'v'") == [(True,)]
        is_broken = is_unique and values.count(7) > 1 or is_not_null and None in values
        verdict(is_accepted and is_broken, f"{is_accepted=}, {is_unique=}, {is_not_null=}, {values=}")
    finally:
        tidemark(new, "down")
