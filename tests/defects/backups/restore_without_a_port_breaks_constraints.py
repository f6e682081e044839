#!/usr/bin/python3
"""`restore URL --without SITE` puts that site's older rows under newer constraints, and `--accept` does not look at them.

`seeding::fill` (crates/tidemark/src/commands/backup/continuous/seeding.rs) takes the catalog of the position as it is. Here B cleans its rows after
its backup has stopped, and then a unique index, NOT NULL and a CHECK are added. A group's row lacks its index entry too.
"""

import glob
import json
import os
import tempfile
import time

from common import attempt, cluster, connect, not_staged, sql, tidemark, verdict

FILE = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n[groups]\nG = ["A", "B"]\n'


def await_saved(connection, *options):
    position, deadline = sql(connection, "SHOW tidemark.position")[0][0], time.monotonic() + 30
    while tidemark(new, "restore", url, "--check", "--until", position, *options).returncode:
        if time.monotonic() > deadline:
            not_staged("the write was not saved")
        time.sleep(0.1)
    time.sleep(0.3)


with tempfile.TemporaryDirectory() as tmp:
    url, new = f"file://{tmp}/store", f"{tmp}/new"
    with cluster(f'{FILE}[backup]\nto = "{url}"\n') as (folder, sites):
        a, b = connect(sites["A"]), connect(sites["B"])
        sql(a, "CREATE TABLE t (o text, id int, v int, PRIMARY KEY (o, id))")
        sql(b, "INSERT INTO t VALUES ('B', 1, 7), ('B', 2, 7), ('B', 3, NULL), ('B', 4, 8)")
        sql(
            a,
            "CREATE TABLE g (o text, id int, v int, up int, PRIMARY KEY (o, id), UNIQUE (o, v), FOREIGN KEY (o, up) REFERENCES g)",
        )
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
        sql(a, "ALTER TABLE t ADD CHECK (id < 4)")
        # The row is saved by A's write, and its index entry by nobody.
        sql(b, "INSERT INTO g VALUES ('G', 1, 5)")
        sql(a, "UPDATE g SET up = 1 WHERE o = 'G' AND id = 1")
        await_saved(a, "--without", "B")
    os.remove(of_b)
    os.rename(f"{tmp}/of_b", of_b)
    try:
        if "must be accepted" not in tidemark(new, "restore", url, "--without", "B").stderr:
            not_staged("the restore did not close B's rows")
        refusal = tidemark(new, "restore", "--accept").stderr
        if not all(word in refusal for word in ("once", "v IS NOT NULL", "id < 4")):
            verdict(True, f"--accept said {refusal!r}")
        b = connect(json.load(open(f"{new}/endpoints.json"))["sites"]["B"])
        by_index = "SELECT id FROM g WHERE o = 'G' AND v = 5"
        before = sql(b, by_index)
        sql(b, "SET tidemark.use_unaccepted_rows = on")
        sql(b, "DELETE FROM t WHERE o = 'B' AND id > 1")
        sql(b, "RESET tidemark.use_unaccepted_rows")
        accepted = tidemark(new, "restore", "--accept")
        seen = (
            accepted.returncode,
            attempt(b, "INSERT INTO t VALUES ('B', 2, 7)"),
            before,
            sql(b, by_index),
            sql(b, "SELECT convalidated FROM pg_constraint WHERE contype = 'f'"),
        )
        verdict(seen != (0, "23505", [(1,)], [(1,)], [(False,)]), f"{seen}; {accepted.stderr}")
    finally:
        tidemark(new, "down")
