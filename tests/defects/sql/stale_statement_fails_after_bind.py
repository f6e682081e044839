#!/usr/bin/python3
"""After ADD COLUMN, a prepared statement's error comes after BindComplete. PostgreSQL sends it in place of BindComplete.

A driver takes BindComplete to mean that the statement may have run, so it does not prepare it again. With postgres.js 4.4.0, every later
`SELECT *` or `RETURNING *` that the connection had prepared then fails with 0A000. On PostgreSQL 15 none fails. The columns are compared only when the
statement runs (executor/src/run.rs). In each case the first answer must be ErrorResponse.
"""

import tempfile

from common import cluster, connect, sql, verdict
from psycopg import pq

CASES = [
    ("SELECT * FROM t", "ADD weight int"),
    ("INSERT INTO t VALUES (1) RETURNING *", "ADD weight int"),
    ("SELECT code FROM t", "ALTER code TYPE varchar(20)"),
    ("SELECT code FROM t", "DROP code"),
]

with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    admin, late = connect(sites["A"]), []
    for statement, change in CASES:
        sql(admin, "DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, code varchar(9))")
        client = pq.PGconn.connect(sites["A"]["dsn"].encode())
        client.prepare(b"p", statement.encode())
        client.describe_prepared(b"p")
        sql(admin, f"ALTER TABLE t {change}")
        with tempfile.TemporaryFile() as trace:
            client.trace(trace.fileno())
            client.exec_prepared(b"p", [])
            client.untrace()
            trace.seek(0)
            messages = trace.read()
        if b"BindComplete" in messages and b"ErrorResponse" in messages:
            late.append(f"{statement} after {change}")
    verdict(bool(late), f"{len(late)} of {len(CASES)} are bound and then fail: {late}")
