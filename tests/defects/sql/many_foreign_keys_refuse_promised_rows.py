#!/usr/bin/python3
"""One INSERT of 100,000 small rows gets 54000 if their table has 18 foreign keys, though every parent is there.

Promise: a transaction may write at least 100,000 rows (P8).
"""
from common import attempt, cluster, connect, sql, verdict

KEYS = ", ".join(f"k{n} int DEFAULT 1, FOREIGN KEY (o, k{n}) REFERENCES parents" for n in range(18))

with cluster("[sites]\nA = 1\n", "--memory", "512") as (_, sites):
    sql(client := connect(sites["A"]), "SET statement_timeout = '300s'; CREATE TABLE parents (o text, k int, PRIMARY KEY (o, k))")
    sql(client, f"CREATE TABLE children (o text, n int, PRIMARY KEY (o, n), {KEYS})")
    sql(client, "INSERT INTO parents VALUES ('A', 1)")
    got = attempt(client, "INSERT INTO children (o, n) SELECT 'A', g FROM generate_series(1, 100000) g")
    verdict(got != 100_000, f"the INSERT got {got}")
