#!/usr/bin/python3
"""P92, P93: a few rare statements succeed where PostgreSQL 15 fails, or fail where it succeeds. 0A000 is no defect, except where it says so."""
from common import attempt, cluster, connect, sql, verdict

SCHEMA = """CREATE TABLE p (k int PRIMARY KEY, n int CONSTRAINT one UNIQUE, note text DEFAULT NULL::text); ALTER TABLE p ADD CONSTRAINT other UNIQUE (n);
    CREATE TABLE c (k int PRIMARY KEY, r int, z int); INSERT INTO c VALUES (1, 9, 0); ALTER TABLE c ADD FOREIGN KEY (r) REFERENCES p (n) NOT VALID"""
LATE_KEY = "CREATE TABLE q (k int CONSTRAINT early UNIQUE NOT NULL); ALTER TABLE q ADD PRIMARY KEY (k)"
LATE_TWIN = "CREATE UNIQUE INDEX twin ON p (k); CREATE TABLE d (k int REFERENCES p (k))"


def record(steps):
    return f"DO $$ DECLARE r record; n int := 0; BEGIN IF n = 1 THEN SELECT 1 AS a INTO r; END IF; {steps}; END $$"


CASES = [("UPDATE c SET z = 1; UPDATE c SET z = 2", "23503"),
         ("ALTER TABLE p DROP CONSTRAINT one", "2BP01"),
         ("DO $$ DECLARE r record; n int; BEGIN IF n = 1 THEN SELECT 1 AS a INTO r; END IF; r.a := 2; END $$", "55000"),
         ("ALTER TABLE p ALTER note TYPE int USING note::int", -1),
         ("DO $$ DECLARE r record; n int := 0; BEGIN IF n = 1 THEN SELECT 1 AS a INTO r; END IF; IF n = 1 AND r.a = 1 THEN END IF; END $$", "55000"),
         ("CREATE TABLE q (k int CONSTRAINT early UNIQUE NOT NULL); ALTER TABLE q ADD PRIMARY KEY (k); CREATE TABLE d (k int REFERENCES q (k)); ALTER TABLE q DROP CONSTRAINT early", "2BP01"),
         ("SELECT make_date(294277, 1, 1)::text", [("294277-01-01",)]),
         ("SELECT make_timestamp(290000, 1, 1, 0, 0, 0)::text", [("290000-01-01 00:00:00",)]),
         ("SELECT to_date('290000-01-01', 'YYYY-MM-DD')::text", [("290000-01-01",)]),
         ("SELECT to_timestamp(9e12)::date::text", [("287168-08-24",)]),
         ("SELECT (date '2000-01-01' + interval '280000 years')::text", [("282000-01-01 00:00:00",)]),
         ("SELECT (date '2000-01-01' + interval '258000 years')::text", [("260000-01-01 00:00:00",)]),
         ("SELECT (timestamp '259000-01-01' + interval '146097 days')::text", [("259400-01-01 00:00:00",)]),
         (record("PERFORM r.a WHERE n = 1"), "55000"),
         (record("FOR n IN SELECT r.a FROM p LOOP END LOOP"), "55000"),
         (record("SELECT 1 AS b INTO r; IF n = 1 THEN SELECT 1 AS a INTO r; END IF; n := CASE WHEN n = 1 THEN r.a END"), "42703"),
         (f"{LATE_KEY}; CREATE TABLE d (k int REFERENCES q); ALTER TABLE q DROP CONSTRAINT q_pkey", "2BP01"),
         ("ALTER TABLE c ALTER z TYPE bigint; UPDATE c SET z = 1", "23503"),
         ("UPDATE c SET z = 1; ALTER TABLE c DROP CONSTRAINT c_pkey; UPDATE c SET z = 2", "23503"),
         ("SELECT length(1e32765::text)", [(32766,)]),
         ("SELECT '294277-01-01'::date::text", [("294277-01-01",)])]
# These must not be refused.
EXACT = [(f"{LATE_TWIN}; DROP INDEX twin", -1), (f"{LATE_TWIN}; ALTER TABLE p DROP CONSTRAINT p_pkey", "2BP01"),
         (f"{LATE_TWIN}; ALTER TABLE p DROP CONSTRAINT p_pkey CASCADE; INSERT INTO d VALUES (9)", 1),
         (f"{LATE_KEY}; ALTER TABLE q DROP CONSTRAINT early", -1),
         ("CREATE TABLE e (r int); INSERT INTO e VALUES (9); ALTER TABLE e ADD FOREIGN KEY (r) REFERENCES p NOT VALID; UPDATE e SET r = r", "23503"),
         ("ALTER TABLE c DROP CONSTRAINT c_pkey; UPDATE c SET z = 1", 1),
         ("ALTER TABLE c DROP CONSTRAINT c_pkey; UPDATE c SET z = 1; UPDATE c SET z = 2", "23503"),
         ("INSERT INTO p VALUES (1, 9); ALTER TABLE c ALTER z TYPE bigint; UPDATE c SET z = 1", 1),
         (record("n := r.a"), "55000"), (record("PERFORM r.a"), "55000"), (record("IF n = 1 THEN n := r.a; END IF"), -1),
         (record("SELECT k AS a INTO r FROM p; IF found AND r.a = 1 THEN END IF"), -1),
         ("SELECT make_date(5874898, 1, 1)", "22008"), ("SELECT date '2000-01-01' + interval '300000 years'", "22008")]

wrong = []
with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(a := connect(sites["A"]), f"SET statement_timeout = '60s'; {SCHEMA}")
    for text, expected in CASES + EXACT:
        sql(a, "BEGIN")
        got = attempt(a, text)
        sql(a, "ROLLBACK")
        wrong += [f"{text} gave {got}, not {expected}"] * (got != expected and (got != "0A000" or (text, expected) in EXACT))
verdict(wrong, wrong or "as in PostgreSQL, or refused")
