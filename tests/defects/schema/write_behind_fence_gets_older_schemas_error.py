"""A port is left between its grant and the decision of a migration. A write with parameters gets the error of the older schema, and not 55T02.

Parse and Bind waited a second for the newer schema, and then gave the error that they had found without it: 42P01, 42703 or 22P02.
Cause: `describe_at_present` (crates/session/src/runner.rs). The script also checks the rest of P129 there: all other objects go on, for every role.
"""
import ctypes, ctypes.util, os, signal, threading, time
from common import *

pq = ctypes.CDLL(ctypes.util.find_library("pq") or "libpq.so.5")
pq.PQexecParams.restype, pq.PQresultErrorField.restype = ctypes.c_void_p, ctypes.c_char_p
# With one of the admin_sites, nobody else can settle its change.
TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 500, C = 500 }\nB = { C = 20 }\n[settings]\nadmin_sites = ["A"]\n'
SCHEMA = """CREATE TABLE t (port text, id int, v int, PRIMARY KEY (port, id)); CREATE TABLE other (port text, id serial, PRIMARY KEY (port, id));
CREATE FUNCTION add() RETURNS int AS $$ INSERT INTO other (port) VALUES ('B') RETURNING 1 $$ LANGUAGE sql;
CREATE ROLE clerk LOGIN PASSWORD 'secret' IN ROLE tidemark_writer"""
MIGRATION = """CREATE TABLE fresh (port text, id serial, PRIMARY KEY (port, id)); CREATE VIEW shown AS SELECT id FROM t; CREATE ROLE another;
CREATE FUNCTION one() RETURNS int AS 'SELECT 1' LANGUAGE sql; ALTER TABLE t ADD x int, DROP v, ADD v text; CREATE INDEX ON t (x)"""
PROBE = "DELETE FROM t WHERE port = 'B'; INSERT INTO t (port, id) VALUES ('B', 0)"
HELD = {"INSERT INTO fresh VALUES ('B', $1)": "1", "INSERT INTO t (port, id, x) VALUES ('B', 1, $1)": "1", "INSERT INTO t (port, id, v) VALUES ('B', 1, $1)": "a"}
FREE = ["SELECT add()", "BEGIN; DELETE FROM other WHERE port = 'B'; COMMIT", "SELECT count(*) FROM t"]


def error_of(connection, text, value):
    result = pq.PQexecParams(ctypes.c_void_p(connection.pgconn_ptr), text.encode(), 1, None, (ctypes.c_char_p * 1)(value.encode()), None, None, 0)
    return (pq.PQresultErrorField(ctypes.c_void_p(result), ord("C")) or b"none").decode()


with cluster(TOML, "--memory", "256") as (folder, sites):
    a, b, pid = connect(sites["A"]), connect(sites["B"]), sites["A"]["nodes"][0]["pid"]
    if seconds_until_write(sites["A"], SCHEMA, 30) is None or seconds_until_write(sites["B"], PROBE, 30) is None:
        not_staged("the schema was not made")
    migration = threading.Thread(target=attempt, args=(a, f"SET statement_timeout = 20000; {MIGRATION}"))
    migration.start()
    while migration.is_alive() and attempt(b, f"SET statement_timeout = 300; {PROBE}") == 1:
        time.sleep(0.01)
    os.kill(pid, signal.SIGSTOP)
    try:
        is_staged = attempt(connect(sites["B"]), PROBE) == "55T02"
        held = [error_of(connect(sites["B"]), text, value) for text, value in HELD.items()]
        free = [attempt(connect(sites["B"], **login), text) for login in ({}, {"user": "clerk", "password": "secret"}) for text in FREE]
    finally:
        os.kill(pid, signal.SIGCONT)
    if not is_staged:
        not_staged("A was not stopped between the grant and the decision")
    healed = seconds_until_write(sites["B"], PROBE, 30)
    refused = [it for it in free if isinstance(it, str)]
    verdict(held != ["55T02"] * 3 or refused or healed is None, f"the writes that are held got {held}, others {refused or 'no error'}; healed after {healed} s")
