#!/usr/bin/python3
"""A VOLATILE function in the query of a cursor or a portal misses what its transaction writes or sets before the fetch.

The rows are all computed at once (crates/session/src/cursors.rs). Promises: PostgreSQL 15's answer, or 0A000 (P92, P96, P97).
"""
import struct
from common import attempt, cluster, connect, sql, verdict
from pipelines import message, query, request

SCHEMA = """CREATE TABLE stock (k int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 1);
    CREATE FUNCTION left_over() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT n FROM stock); END $$;
    CREATE FUNCTION steady() RETURNS int LANGUAGE sql STABLE AS 'SELECT n FROM stock';
    CREATE FUNCTION one() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$"""
ROWS, SELL, SET = "SELECT {} FROM generate_series(1, 2)", "UPDATE stock SET n = n - 1", "SET LOCAL app.name = '0'"
SETTING = "current_setting('app.name')::int"
# What is selected, what comes before the last row is fetched, that row in PostgreSQL, and whether it may be refused.
CASES = [("left_over()", SELL, 0, True), (SETTING, SET, 0, True), ("left_over()", SET, 1, False), ("left_over()", "SELECT 1 + 1", 1, False),
         (SETTING, SELL, 1, False), ("steady()", SELL, 1, False), ("one()", SELL, 1, False)]

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    client, wrong = connect(sites["A"]), []
    sql(client, f"SET statement_timeout = '60s'; SET app.name = '1'; {SCHEMA}")

    def in_block(*texts):
        answers = [attempt(client, text) for text in ("BEGIN", *texts)]
        sql(client, "ROLLBACK; CLOSE ALL; UPDATE stock SET n = 1")
        return answers[-1] if isinstance(answers[-1], str) else answers[-1][-1][0]

    def in_portal(rows, between, is_started):
        bind = message(b"P", b"\0" + rows.encode() + bytes(3)) + message(b"B", b"p\0" + bytes(7))
        fetch = lambda count: message(b"E", b"p\0" + struct.pack("!i", count))
        steps = [query("RESET tidemark.request_id; SET app.name = '1'; BEGIN"), bind + fetch(1) * is_started + message(b"S"), query(between), fetch(0) + message(b"S")]
        told = request(sites["A"], "none", *((step, b"Z") for step in steps))
        return told if isinstance(told, str) else int([reply for reply in told if reply.isdigit()][-1])

    for output, between, due, may_refuse in CASES:
        rows = ROWS.format(output)
        declare = f"DECLARE c CURSOR FOR {rows}"
        told = [in_block(declare, between, "FETCH ALL c"), in_block(declare, "FETCH 1 c", between, "FETCH 1 c"), in_block(f"{declare}; {between}; FETCH ALL c"),
                in_block(f"DECLARE c CURSOR WITH HOLD FOR {rows}", between, "COMMIT", "FETCH ALL c"), in_portal(rows, between, True), in_portal(rows, between, False)]
        if set(told) - {due, "0A000" if may_refuse else due}:
            wrong.append(f"{output} after {between} gave {told}")
    # A held cursor's rows are fixed at its COMMIT.
    if (told := in_block(f"DECLARE c CURSOR WITH HOLD FOR {ROWS.format('left_over()')}", "COMMIT", SELL, "FETCH ALL c")) != 1:
        wrong.append(f"a held cursor gave {told}")
    verdict(bool(wrong), "; ".join(wrong) or "as in PostgreSQL, or refused")
