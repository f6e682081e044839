#!/usr/bin/python3
"""A block that has run a query is told that a name does not exist, although its creation has since been acknowledged.

PostgreSQL finds it at every isolation level. Right outcome: the rows, or 40001 if moving the snapshot on changes an earlier answer.
"""

import psycopg
from defaults import cluster, verdict

# What another connection commits, what the block then sends, and what it is due.
CASES = [
    ("CREATE TABLE t{n} (id int PRIMARY KEY)", "SELECT * FROM t{n}", []),
    ("CREATE TABLE t{n} (id int PRIMARY KEY)", "INSERT INTO t{n} VALUES (1) RETURNING id", [(1,)]),
    ("ALTER TABLE other ADD c{n} int", "SELECT c{n} FROM other", []),
    ("CREATE FUNCTION f{n}() RETURNS int LANGUAGE sql AS 'SELECT 7'", "SELECT f{n}()", [(7,)]),
    ("CREATE SCHEMA s{n}; CREATE VIEW s{n}.v AS SELECT 1", "SELECT * FROM s{n}.v", [(1,)]),
    ("CREATE TABLE t{n} (id int PRIMARY KEY); UPDATE known SET n = n + 1", "SELECT * FROM t{n}", "40001"),
    ("UPDATE known SET n = n + 1", "SELECT * FROM never", "42P01"),
]
OPENINGS = ["SELECT 1", "SAVEPOINT s", "INSERT INTO log VALUES ({n})"]

with cluster("[sites]\nA = 3\n") as (_, sites):
    other, wrong, n, committed = psycopg.connect(sites["A"]["dsn"], autocommit=True), [], 0, 0
    other.execute("CREATE TABLE known (id int PRIMARY KEY, n int); INSERT INTO known VALUES (1, 0)")
    other.execute("CREATE TABLE other (id int PRIMARY KEY); CREATE TABLE log (id int PRIMARY KEY)")
    block = psycopg.connect(sites["A"]["dsn"])
    for is_prepared in (False, True):
        for opening in OPENINGS:
            for change, statement, due in CASES:
                n += 1
                block.execute("SELECT * FROM known")
                block.execute(opening.format(n=n))
                other.execute(change.format(n=n))
                try:
                    got = block.execute(statement.format(n=n), prepare=is_prepared).fetchall()
                    block.commit()
                    committed += opening.startswith("INSERT")
                except psycopg.Error as error:
                    got = error.sqlstate
                    block.rollback()
                if got != due:
                    wrong.append((is_prepared, opening, statement, got))
    if (logged := block.execute("SELECT count(*) FROM log").fetchone()[0]) != committed:
        wrong.append(f"{logged} rows of {committed} blocks")
verdict(bool(wrong), f"{len(wrong)} of {n} differ: {wrong[:6]}")
