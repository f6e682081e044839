#!/usr/bin/python3
"""An ON CONFLICT whose WHERE can never be true names every partial index on its columns (P92).

PostgreSQL 15 proves only the predicate that has NULL too, and so gives 23505 from the other index. Here the row is skipped.
"""

from common import attempt, cluster, connect, sql, verdict

INSERT = "INSERT INTO t VALUES (2, 1, 1) ON CONFLICT (k) WHERE {} DO NOTHING RETURNING id"

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    client = connect(sites["A"])
    sql(client, "CREATE TABLE t (id integer PRIMARY KEY, k integer, a integer)")
    sql(client, "CREATE UNIQUE INDEX ON t (k) WHERE a <> 2")
    sql(client, "CREATE UNIQUE INDEX ON t (k) WHERE a = NULL::int")
    sql(client, "INSERT INTO t VALUES (1, 1, 1)")
    assert attempt(client, INSERT.format("a <> 2")) == [], "the index that is named skips the row"
    got = attempt(client, INSERT.format("a > NULL::int"))
    verdict(got != "23505", f"under a condition that is never true, the insert gave {got}")
