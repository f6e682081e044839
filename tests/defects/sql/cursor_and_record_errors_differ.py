#!/usr/bin/python3
"""Three uses of a record, and a DROP under an open cursor, succeed where PostgreSQL 15 gives an error (P92, P96)."""
from common import attempt, cluster, connect, sql, verdict

OPEN = "DECLARE c CURSOR FOR TABLE t"
RECORD = "DO $$ DECLARE r record; x bool := false; BEGIN IF NOT x THEN SELECT 'q'::text AS a INTO r; ELSE SELECT 1 AS a INTO r; END IF; IF x AND r.a = 1 THEN END IF; END $$"
FIELDS = "DO $$ DECLARE r record; BEGIN SELECT 99 AS k INTO r; INSERT INTO t SELECT r.*; END $$"
UNSET = "DO $$ DECLARE r record; w t; BEGIN r := w; PERFORM r.k; INSERT INTO t SELECT 31 WHERE r.k IS NULL; END $$"
ROWS, READ = [(k,) for k in range(1, 31)], "SELECT k FROM t ORDER BY k"
CASES = [
    (f"{OPEN}; ALTER TABLE t ADD n int", "55006"),
    (f"{OPEN}; DROP TABLE t", "55006"),
    (f"{OPEN}; ALTER TABLE t RENAME TO away; DROP TABLE away; FETCH ALL FROM c", "55006"),
    (f"{RECORD}; {READ}", "42883"),
    (f"{FIELDS}; {READ}", "42809"),
    ("CREATE TABLE n (k int); DECLARE c CURSOR FOR TABLE n; ALTER TABLE n RENAME TO away; DROP TABLE away", "55006"),
    (f"{UNSET}; {READ}", "55000"),
]

wrong = []
with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(client := connect(sites["A"]), "SET statement_timeout = '60s'; CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 30)")
    for text, expected in CASES:
        if (got := attempt(client, f"BEGIN; {text}")) != expected:
            assert (text, expected) not in CASES[:3], f"{text} used to be refused"
            wrong.append(f"{text} gave {got}")
        sql(client, "ROLLBACK")
        assert attempt(client, READ) == ROWS, text
verdict(bool(wrong), "; ".join(wrong) or "the errors are PostgreSQL's")
