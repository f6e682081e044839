#!/usr/bin/python3
"""One INSERT of 100,000 small rows gets 54000 if their table has 18 deferred foreign keys, and the parent comes later.

Promise: a transaction may write at least 100,000 rows (P8).
"""

from defaults import attempt, cluster, connect, sql, verdict

KEYS = ", ".join(f"k{n} int DEFAULT 1, FOREIGN KEY (o, k{n}) REFERENCES parents INITIALLY DEFERRED" for n in range(18))

with cluster("[sites]\nA = 1\n") as (_, sites):
    sql(client := connect(sites["A"]), "SET statement_timeout = '300s'; CREATE TABLE parents (o text, k int, PRIMARY KEY (o, k))")
    sql(client, f"CREATE TABLE children (o text, n int, PRIMARY KEY (o, n), {KEYS})")
    # Only the last child needs parent 2.
    children = "INSERT INTO children (o, n, k0) SELECT 'A', g, 1 + g / 100000 FROM generate_series(1, 100000) g"
    got = [attempt(client, f"{children}; INSERT INTO parents SELECT 'A', generate_series(1, {last})") for last in (1, 2)]
    verdict(got != ["23503", 2], f"with a parent missing, and with both: {got}")
