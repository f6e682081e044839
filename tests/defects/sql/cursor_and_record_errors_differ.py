#!/usr/bin/python3
"""Three uses of a record, and a DROP under an open cursor, succeed where PostgreSQL 15 gives an error (P92, P96).

Right outcome: PostgreSQL's error, or 0A000 where that is 42883 or 55000.
"""
from common import attempt, cluster, connect, sql, verdict
from pipelines import message, query, request, statement

OPEN = "DECLARE c CURSOR FOR TABLE t"
RECORD = "DO $$ DECLARE r record; x bool := false; BEGIN IF NOT x THEN SELECT 'q'::text AS a INTO r; ELSE SELECT 1 AS a INTO r; END IF; IF x AND r.a = 1 THEN END IF; END $$"
FIELDS = "DO $$ DECLARE r record; BEGIN SELECT 99 AS k INTO r; INSERT INTO t SELECT r.*; END $$"
UNSET = "DO $$ DECLARE r record; w t; BEGIN r := w; PERFORM r.k; INSERT INTO t SELECT 31 WHERE r.k IS NULL; END $$"
ROWS, READ = [(k,) for k in range(1, 31)], "SELECT k FROM t ORDER BY k"
CASES = [
    (f"{OPEN}; ALTER TABLE t ADD n int", "55006"),
    (f"{OPEN}; DROP TABLE t", "55006"),
    (f"{OPEN}; ALTER TABLE t RENAME TO away; DROP TABLE away; FETCH ALL FROM c", "55006"),
    (f"{RECORD}; {READ}", "0A000"),
    (f"{FIELDS}; {READ}", "42809"),
    ("CREATE TABLE n (k int); DECLARE c CURSOR FOR TABLE n; ALTER TABLE n RENAME TO away; DROP TABLE away", "55006"),
    (f"{UNSET}; {READ}", "0A000"),
    (f"CREATE INDEX i ON t (k); {OPEN}; DROP INDEX i", "55006"),
    ("CREATE SCHEMA s; CREATE TABLE s.n (k int); DECLARE c CURSOR FOR TABLE s.n; DROP SCHEMA s CASCADE", "55006"),
    (f"CREATE TABLE n (k int CONSTRAINT f REFERENCES t); {OPEN}; ALTER TABLE n DROP CONSTRAINT f", "55006"),
    ("ALTER TABLE t ALTER k TYPE text; DECLARE c CURSOR FOR TABLE t; ALTER TABLE t RENAME TO away; DROP TABLE away", "55006"),
    # What no cursor reads may change.
    (f"{OPEN}; CREATE TABLE n (k int); CREATE INDEX i ON n (k); DROP INDEX i; ALTER TABLE n RENAME TO m; DROP TABLE m", -1),
    (f"{OPEN}; ALTER TABLE t RENAME TO away; CREATE TABLE t (k int); ALTER TABLE t ADD n int; TRUNCATE t", -1),
    ("DO $$ DECLARE r record; s record; w t; BEGIN w.k := 1; r := w; s := r; PERFORM s.k, w.*; END $$", -1),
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
    for before in "SELECT 1", "DROP TABLE t; CREATE TABLE t (k int); INSERT INTO t VALUES (1), (2)":
        for change in "ALTER TABLE t RENAME TO away; DROP TABLE away", "DROP TABLE t", "ALTER TABLE t ADD n int":
            portal = statement("TABLE t").replace(message(b"B", bytes(8)), message(b"B", b"p" + bytes(8)))
            portal = portal.replace(message(b"E", bytes(5)), message(b"E", b"p" + bytes(4) + b"\1")) + message(b"S")
            steps = [(data, b"Z") for data in (query(f"BEGIN; {before}"), portal, query(change))]
            if (got := request(sites["A"], "unused", *steps)) != "55006":
                wrong.append(f"under a portal, {before}; {change} gave {got}")
verdict(bool(wrong), "; ".join(wrong) or "the errors are PostgreSQL's")
