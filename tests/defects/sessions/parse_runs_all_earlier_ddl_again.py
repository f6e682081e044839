#!/usr/bin/python3
"""In a block that has DDL, each Parse runs all the earlier DDL again, so a migration takes quadratic time.

It compares the node's CPU time for the two protocols, which a busy machine does not change. The schema that is kept between
two Parses must also follow ROLLBACK TO, a failure, and what others commit.
"""

import os
import pathlib

import psycopg
from defaults import cluster, verdict


def cpu_seconds(folder):
    total = 0
    for process in pathlib.Path("/proc").glob("[0-9]*"):
        try:
            if os.fsencode(folder) in (process / "cmdline").read_bytes():
                total += sum(map(int, (process / "stat").read_text().rpartition(")")[2].split()[11:13]))
        except OSError:
            continue
    assert total, "the node has been found"
    return total / os.sysconf("SC_CLK_TCK")


def migrate(name, cursor):
    with psycopg.connect(dsn, cursor_factory=cursor) as block:
        before = cpu_seconds(folder)
        for table in range(40):
            block.execute(f"CREATE TABLE {name}{table} (id serial PRIMARY KEY)")
            for column in range(10):
                block.execute(f"ALTER TABLE {name}{table} ADD COLUMN c{column} text")
                block.execute(f"INSERT INTO {name}{table} (c{column}) VALUES (%s)", ["x"])
        block.commit()
        return cpu_seconds(folder) - before


def columns(block, table):
    return [it.name for it in block.execute(f"SELECT * FROM {table} WHERE id = %s", [1]).description]


with cluster("[sites]\nA = 1\n") as (folder, sites):
    dsn = sites["A"]["dsn"]
    with psycopg.connect(dsn) as block, psycopg.connect(dsn, autocommit=True) as other:
        block.execute("CREATE TABLE t (id int PRIMARY KEY); SAVEPOINT s; ALTER TABLE t ADD a int")
        assert columns(block, "t") == ["id", "a"]
        block.execute("ROLLBACK TO s; ALTER TABLE t ADD b int; SAVEPOINT s")
        assert columns(block, "t") == ["id", "b"]
        try:
            block.execute("ALTER TABLE t ADD c int; ALTER TABLE t ADD b int")
        except psycopg.errors.DuplicateColumn:
            block.execute("ROLLBACK TO s; ALTER TABLE t ADD d int")
        assert columns(block, "t") == ["id", "b", "d"]
        other.execute("CREATE TABLE u (id int PRIMARY KEY, n int); INSERT INTO u VALUES (1, NULL)")
        assert columns(block, "u") == ["id", "n"]
        block.execute("UPDATE u SET n = 0; ALTER TABLE u ALTER n SET NOT NULL; ALTER TABLE u ADD e int")
        assert columns(block, "u") == ["id", "n", "e"]
        block.execute("UPDATE u SET e = 0; ALTER TABLE u ALTER e SET NOT NULL; ALTER TABLE u DROP n")
        assert columns(block, "u") == ["id", "e"]
    simple, extended = migrate("s", psycopg.ClientCursor), migrate("e", psycopg.Cursor)
verdict(extended > 5 * simple + 1, f"840 statements took {extended:.1f} s of CPU with parameters, and {simple:.1f} s without")
