#!/usr/bin/python3
"""A block is told that a column does not exist, goes on from its savepoint, and commits after the column was added.

`gather_copy` (crates/session/src/session/simple.rs) keeps no call for a COPY that does not compile. The call that is kept for an error at Parse
checks nothing if the schema changes before its first run. docs/sql.md: "those answers must still hold at COMMIT. That includes errors".
"""
import ctypes, ctypes.util, io, time
import psycopg2
from common import attempt, cluster, connect, sql, verdict

pq = ctypes.CDLL(ctypes.util.find_library("pq") or "libpq.so.5")
pq.PQconnectdb.restype = pq.PQgetResult.restype = pq.PQexec.restype = ctypes.c_void_p
pq.PQresultErrorField.restype = ctypes.c_char_p
PIPELINE_SYNC, COMMAND_OK = 10, 1
FALL_BACK = "ROLLBACK TO s; INSERT INTO other VALUES ({}); COMMIT"


def by_copy(site, admin):
    """The error that the block was given, and whether it committed."""
    block = connect(site)
    sql(block, "BEGIN; SAVEPOINT s")
    try:
        block.cursor().copy_expert("COPY t (id, x) FROM STDIN", io.StringIO("1\t1\n"))
    except psycopg2.Error as error:
        assert error.diag.statement_position is None, error
        code = error.pgcode
    sql(admin, "ALTER TABLE t ADD x int")
    return code, attempt(block, FALL_BACK.format(1)) == -1


def by_parse(site, admin):
    """The same. A lock keeps the calls from running until the column is there."""
    block = ctypes.c_void_p(pq.PQconnectdb(site["dsn"].encode()))
    pq.PQexec(block, b"BEGIN; SAVEPOINT s")
    sql(admin, "SELECT pg_advisory_lock(1)")
    assert pq.PQenterPipelineMode(block)
    for text in [b"SELECT pg_advisory_xact_lock(1)", b"INSERT INTO t (id, y) VALUES (2, 2)"]:
        assert pq.PQsendQueryParams(block, text, 0, None, None, None, None, 0)
    assert pq.PQpipelineSync(block)
    time.sleep(0.5)  # If Parse comes later still, it finds the column, and that is right too.
    sql(admin, "ALTER TABLE t ADD y int")
    sql(admin, "SELECT pg_advisory_unlock(1)")
    code = b""
    while pq.PQresultStatus(result := ctypes.c_void_p(pq.PQgetResult(block))) != PIPELINE_SYNC:
        assert pq.PQstatus(block) == 0, "the connection is lost"
        code = code or pq.PQresultErrorField(result, ord("C")) or b""
    assert pq.PQexitPipelineMode(block)
    return code.decode(), pq.PQresultStatus(ctypes.c_void_p(pq.PQexec(block, FALL_BACK.format(2).encode()))) == COMMAND_OK


with cluster("[sites]\nA = 1\n", "--memory", "256") as (_, sites):
    admin = connect(sites["A"])
    sql(admin, "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE other (id int PRIMARY KEY)")
    outcomes = {way.__name__: way(sites["A"], admin) for way in [by_copy, by_parse]}
    verdict(("42703", True) in outcomes.values(), f"the error, and whether its block committed after the column was added: {outcomes}")
