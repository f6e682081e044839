"""Packs, reading ahead, gaps and streams begin only at some hundreds of rows, which the other random tests seldom have.

This gives random large writes and reads to PostgreSQL too. `bulk_work.py SEED STEPS` runs others, or more.
"""

import random
import sys

from common import cluster, verdict
from pq import Connection, Error, postgres

SEED, STEPS = map(int, sys.argv[1:] or [1, 500])
N = 12_000
dice = random.Random(SEED)


def write():
    low = dice.randrange(N)
    high, step, value = low + dice.choice([0, 40, 700, 3000, N]), dice.choice([1, 1, 2, 7]), dice.randrange(50)
    rows = f"SELECT i, i * 7919 % 499, i % 3, i + {dice.choice([0, 0, 0, 5])}, repeat('x', i % 90) FROM generate_series({low}, {high}, {step}) i"
    rows += dice.choice(["", " ORDER BY i DESC", " ORDER BY md5(i::text)"])
    some = dice.choice([f"id BETWEEN {low} AND {high} AND id % {step} = 0", f"a < {value}", f"id < {low}", f"id > {low}"])
    return dice.choice(
        [
            f"INSERT INTO t {rows}",
            *[f"INSERT INTO t {rows} ON CONFLICT DO NOTHING"] * 3,
            f"INSERT INTO t {rows} ON CONFLICT (id) DO UPDATE SET a = t.a + 1",
            f"UPDATE t SET a = (a + {value}) % 499, b = (b + 1) % 3 WHERE {some}",
            f"UPDATE t SET u = -u WHERE {some} AND u > {low} AND -u NOT IN (SELECT u FROM t)",
            f"UPDATE t SET pad = repeat('y', 20000) WHERE id = {low}",
            f"DELETE FROM t WHERE {some}",
        ]
    )


def read():
    low, way = dice.randrange(N), dice.choice(["ASC", "DESC"])
    return dice.choice(
        [
            "SELECT count(*), sum(id), sum(a), sum(b), sum(u), sum(length(pad)) FROM t",
            "SELECT min(id), max(id) FROM t",
            f"SELECT id, a FROM t WHERE a >= {low % 499} ORDER BY a {way}, id {way} LIMIT 3000",
            f"SELECT id, u, length(pad) FROM t WHERE u > {low} ORDER BY u {way} LIMIT 900",
            f"SELECT id, b FROM t WHERE id > {low} AND a % 5 = 0 ORDER BY id {way} LIMIT 300 OFFSET 100",
            "SELECT sum((SELECT count(*) * i + min(id) FROM t WHERE a = i)) FROM generate_series(0, 600) i",
            f"SELECT sum((SELECT a FROM t WHERE id = i)) FROM generate_series({low % 37}, {N}, 37) i",
            f"SELECT count(*), sum(id) FROM t WHERE b = {low % 3}",
        ]
    )


def steps():
    cursor = ["DECLARE c CURSOR FOR SELECT id, a, u FROM t ORDER BY id", "FETCH 300 c"]
    nested = ["SAVEPOINT s", write(), read(), dice.choice(["ROLLBACK TO s", "SELECT"])]
    block = ["BEGIN", *cursor, write(), read(), "FETCH 2500 c", *nested, write(), read(), "FETCH ALL c", "COMMIT"]
    rebuild = ["DROP INDEX by_a", "CREATE INDEX by_a ON t (a)", "DROP INDEX by_u", "CREATE UNIQUE INDEX by_u ON t (u)"]
    return dice.choices([[write()], [read()], block, rebuild], [10, 25, 2, 1])[0]


def answer(connection, text):
    try:
        return [(tag, rows) for tag, _, rows in connection.run(text)]
    except Error as error:
        return error.code


with cluster("[sites]\nA = 1\n") as (_, sites), postgres() as judge:
    store, wrong = Connection(sites["A"]["dsn"]), None
    schema = """SET statement_timeout = '100s'; CREATE TABLE t (id int PRIMARY KEY, a int, b int, u int, pad text);
        CREATE INDEX by_a ON t (a); CREATE INDEX ON t (b); CREATE UNIQUE INDEX by_u ON t (u)"""
    texts = [schema, *(text for _ in range(STEPS) for text in steps())]
    for text in texts:
        if (got := answer(store, text)) != (due := answer(judge, text)):
            wrong = f"{text} gives {str(got)[:200]}, not {str(due)[:200]}"
            break
verdict(bool(wrong), wrong or f"{len(texts)} statements, all as in PostgreSQL")
