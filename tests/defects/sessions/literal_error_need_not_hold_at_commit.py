#!/usr/bin/python3
"""A block is told at Parse that a literal does not fit its column, goes on from its savepoint, and commits after the column was widened.

`describe_for_client` (crates/session/src/session/extended.rs) keeps no call for an error of class 22.
docs/sql.md: "those answers must still hold at COMMIT. That includes errors".
"""
import ctypes, ctypes.util
from common import cluster, connect, sql, verdict

pq = ctypes.CDLL(ctypes.util.find_library("pq") or "libpq.so.5")
pq.PQconnectdb.restype = pq.PQexec.restype = pq.PQprepare.restype = ctypes.c_void_p
pq.PQresultErrorField.restype = ctypes.c_char_p


def code(result):
    return (pq.PQresultErrorField(ctypes.c_void_p(result), ord("C")) or b"").decode()


with cluster("[sites]\nA = 1\n", "--memory", "256") as (_, sites):
    admin, block, outcomes = connect(sites["A"]), ctypes.c_void_p(pq.PQconnectdb(sites["A"]["dsn"].encode())), []
    sql(admin, "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE other (id serial PRIMARY KEY)")
    pq.PQexec(block, b"SET tidemark.max_lag = 0; SET statement_timeout = '60s'")
    for meanwhile in ["SELECT 1", "ALTER TABLE t ALTER n TYPE bigint"]:
        pq.PQexec(block, b"BEGIN; SAVEPOINT s")
        error = code(pq.PQprepare(block, b"", b"INSERT INTO t VALUES (1, '5000000000')", 0, None))
        sql(admin, meanwhile)
        outcomes.append((error, code(pq.PQexec(block, b"ROLLBACK TO s; INSERT INTO other DEFAULT VALUES; COMMIT"))))
    verdict(outcomes != [("22003", ""), ("22003", "40001")], f"the errors at Parse and at COMMIT, without and with the change: {outcomes}")
