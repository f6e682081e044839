#!/usr/bin/python3
"""P92, P96: some changes of the schema are accepted beside an open cursor, and a FOR loop fails on a row that PostgreSQL 15 never computes.

Three uses of a record that PostgreSQL rejects are accepted.
"""
from common import attempt, cluster, connect, sql, verdict

OPEN = "DECLARE c CURSOR FOR TABLE t"
LOOP = "DO $$ DECLARE r record; BEGIN FOR r IN SELECT 1 / (k - 30) FROM t LOOP EXIT; END LOOP; END $$"
RECORD = "DO $$ DECLARE r record; x bool := false; BEGIN IF NOT x THEN SELECT 'q'::text AS a INTO r; ELSE SELECT 1 AS a INTO r; END IF; IF x AND r.a = 1 THEN END IF; END $$"
FIELDS = "DO $$ DECLARE r record; BEGIN SELECT 99 AS k INTO r; INSERT INTO t SELECT r.*; END $$"
UNSET = "DO $$ DECLARE r record; w t; BEGIN r := w; PERFORM r.k; END $$"
CASES = [(f"{OPEN}; ALTER TABLE t ADD n int", "55006"), (f"{OPEN}; DROP TABLE t", "55006"), (LOOP, -1), (RECORD, "42883"), (FIELDS, "42809"),
         (f"{OPEN}; ALTER TABLE t RENAME TO away; DROP TABLE away", "55006"), (UNSET, "55000")]

wrong = []
with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(client := connect(sites["A"]), "SET statement_timeout = '60s'; CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 30)")
    for text, expected in CASES:
        if (got := attempt(client, f"BEGIN; {text}")) not in (expected, "0A000"):
            wrong.append(f"{text} gave {got}")
        sql(client, "ROLLBACK")
verdict(bool(wrong), "; ".join(wrong) or "as in PostgreSQL")
