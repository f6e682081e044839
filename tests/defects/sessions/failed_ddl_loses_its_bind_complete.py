#!/usr/bin/python3
"""DDL that fails when it runs is answered as if its Bind had failed. PostgreSQL looks at its names only at Execute."""

import tempfile

from defaults import cluster, connect, sql, verdict
from psycopg import pq

CASES = [
    "CREATE TABLE berths (id int PRIMARY KEY)",
    "/* again */ CREATE TABLE berths (id int PRIMARY KEY)",
    "DROP TABLE quays",
    "ALTER TABLE berths DROP depth",
    "TRUNCATE quays",
    "GRANT SELECT ON quays TO PUBLIC",
    "COMMENT ON TABLE quays IS ''",
]

with cluster("[sites]\nA = 1\n") as (_, sites):
    sql(connect(sites["A"]), CASES[0])
    client, wrong = pq.PGconn.connect(sites["A"]["dsn"].encode()), []
    for statement in CASES:
        with tempfile.TemporaryFile() as trace:
            client.trace(trace.fileno())
            client.exec_params(statement.encode(), [])
            client.untrace()
            trace.seek(0)
            messages = trace.read()
        if not all(name in messages for name in (b"BindComplete", b"NoData", b"ErrorResponse")):
            wrong.append(statement)
verdict(bool(wrong), f"{len(wrong)} of {len(CASES)} do not fail after BindComplete and NoData: {wrong}")
