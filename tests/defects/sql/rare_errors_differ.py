#!/usr/bin/python3
"""P92, P93: a few rare statements succeed where PostgreSQL 15 fails, or fail where it succeeds. 0A000 is no defect."""
from common import attempt, cluster, connect, sql, verdict

SCHEMA = """CREATE TABLE p (k int PRIMARY KEY, n int CONSTRAINT one UNIQUE, note text DEFAULT NULL::text); ALTER TABLE p ADD CONSTRAINT other UNIQUE (n);
    CREATE TABLE c (k int PRIMARY KEY, r int, z int); INSERT INTO c VALUES (1, 9, 0); ALTER TABLE c ADD FOREIGN KEY (r) REFERENCES p (n) NOT VALID"""
CASES = [("UPDATE c SET z = 1; UPDATE c SET z = 2", "23503"),
         ("ALTER TABLE p DROP CONSTRAINT one", "2BP01"),
         ("DO $$ DECLARE r record; n int; BEGIN IF n = 1 THEN SELECT 1 AS a INTO r; END IF; r.a := 2; END $$", "55000"),
         ("ALTER TABLE p ALTER note TYPE int USING note::int", -1),
         ("DO $$ DECLARE r record; n int := 0; BEGIN IF n = 1 THEN SELECT 1 AS a INTO r; END IF; IF n = 1 AND r.a = 1 THEN END IF; END $$", "55000"),
         ("CREATE TABLE q (k int CONSTRAINT early UNIQUE NOT NULL); ALTER TABLE q ADD PRIMARY KEY (k); CREATE TABLE d (k int REFERENCES q (k)); ALTER TABLE q DROP CONSTRAINT early", "2BP01"),
         ("SELECT make_date(294277, 1, 1)::text", [("294277-01-01",)]),
         ("SELECT length(1e32765::text)", [(32766,)]),
         ("SELECT '294277-01-01'::date::text", [("294277-01-01",)])]

wrong = []
with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(a := connect(sites["A"]), f"SET statement_timeout = '60s'; {SCHEMA}")
    for text, expected in CASES:
        sql(a, "BEGIN")
        got = attempt(a, text)
        sql(a, "ROLLBACK")
        wrong += [f"{text} gave {got}, not {expected}"] * (got not in (expected, "0A000"))
verdict(wrong, wrong or "as in PostgreSQL, or refused")
