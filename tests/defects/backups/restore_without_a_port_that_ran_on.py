#!/usr/bin/python3
"""C runs on without saving. It rewrites its table, draws an id, and leaves a group that it has written. Then all is restored without it."""

import glob
import json
import os
import tempfile
import time

from common import cluster, connect, not_staged, sql, tidemark, verdict

SCHEMA = """
CREATE TABLE home (id int PRIMARY KEY, v int); INSERT INTO home VALUES (1, 1);
CREATE TABLE pool (o text, id int, n int, PRIMARY KEY (o, id)); CREATE INDEX ON pool (n); INSERT INTO pool VALUES ('G', 1, 10);
CREATE TABLE boxes (id serial PRIMARY KEY, port text, v int) WITH (tidemark.owner_column = 'port')
"""


def file(members):
    sites = "[sites]\nA = 1\nC = 1\n[links]\nA = { C = 5 }\n"
    return f'{sites}[groups]\nG = {members}\nH = ["A", "C"]\n[backup]\nto = "{url}"\nevery = "200ms"\n'


def await_saved(connection, *options):
    position, deadline = sql(connection, "SHOW tidemark.position")[0][0], time.monotonic() + 30
    while tidemark(new, "restore", url, "--check", "--until", position, *options).returncode:
        if time.monotonic() > deadline:
            not_staged("the write was not saved")
    time.sleep(0.5)


with tempfile.TemporaryDirectory() as tmp:
    url, new = f"file://{tmp}/store", f"{tmp}/new"
    with cluster(file(["A", "C"])) as (folder, sites):
        a, c = connect(sites["A"]), connect(sites["C"])
        sql(c, SCHEMA)
        await_saved(c)
        (of_c,) = glob.glob(f"{tmp}/store/*/C")
        os.rename(of_c, f"{tmp}/of_c")
        try:
            open(of_c, "x").close()
        except FileExistsError:
            not_staged("C has made its folder again")
        sql(c, "ALTER TABLE home ALTER v TYPE text")
        sql(c, "UPDATE pool SET n = 15 WHERE o = 'G'")
        drawn = sql(c, "INSERT INTO boxes (port) VALUES ('H') RETURNING id")
        sql(a, "UPDATE pool SET n = 16 WHERE o = 'G'; UPDATE boxes SET v = 1 WHERE port = 'H'")
        with open(f"{tmp}/next.toml", "w") as out:
            out.write(file(["A"]))
        tidemark(folder, "apply", f"{tmp}/next.toml").check_returncode()
        sql(a, "INSERT INTO boxes (port) VALUES ('A')")
        await_saved(a, "--without", "C")
    os.remove(of_c)
    os.rename(f"{tmp}/of_c", of_c)
    try:
        said = tidemark(new, "restore", url, "--without", "C").stderr
        if (accepted := tidemark(new, "restore", "--accept")).returncode:
            verdict(True, accepted.stderr)
        a, c = map(connect, map(json.load(open(f"{new}/endpoints.json"))["sites"].get, "AC"))
        wrong = {
            "home is not named": "warning: home " not in said and "public.home " not in said and said,
            "by a stale index entry": sql(a, "SELECT n FROM pool WHERE o = 'G' AND n = 10"),
            "an id repeats": sql(c, "INSERT INTO boxes (port) VALUES ('C') RETURNING id") == drawn,
        }
        verdict(any(wrong.values()), wrong)
    finally:
        tidemark(new, "down")
