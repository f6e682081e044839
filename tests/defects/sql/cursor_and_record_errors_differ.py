#!/usr/bin/python3
"""A limit (docs/limits.md#errors-around-cursors-and-records-can-differ): P92 and P96.

Where only PostgreSQL 15 gives an error, the rows here are those that the statements define. Where only Tidemark gives one, it has no effect.
"""
from common import attempt, cluster, connect, sql, verdict

OPEN = "DECLARE c CURSOR FOR TABLE t"
LOOP = "DO $$ DECLARE r record; BEGIN FOR r IN SELECT 1 / (k - 30) FROM t LOOP EXIT; END LOOP; END $$"
RECORD = "DO $$ DECLARE r record; x bool := false; BEGIN IF NOT x THEN SELECT 'q'::text AS a INTO r; ELSE SELECT 1 AS a INTO r; END IF; IF x AND r.a = 1 THEN END IF; END $$"
FIELDS = "DO $$ DECLARE r record; BEGIN SELECT 99 AS k INTO r; INSERT INTO t SELECT r.*; END $$"
UNSET = "DO $$ DECLARE r record; w t; BEGIN r := w; PERFORM r.k; INSERT INTO t SELECT 31 WHERE r.k IS NULL; END $$"
ROWS, READ = [(k,) for k in range(1, 31)], "SELECT k FROM t ORDER BY k"
# A comment gives PostgreSQL's outcome, where that differs.
CASES = [
    (f"{OPEN}; ALTER TABLE t ADD n int", "55006"),
    (f"{OPEN}; DROP TABLE t", "55006"),
    (f"DELETE FROM t WHERE k = 1; {LOOP}", "22012"),  # no error
    (f"{RECORD}; {READ}", ROWS),  # 42883
    (f"{FIELDS}; {READ}", [*ROWS, (99,)]),  # 42809
    (f"{OPEN}; ALTER TABLE t RENAME TO away; DROP TABLE away; FETCH ALL FROM c", ROWS),  # 55006
    (f"{UNSET}; {READ}", [*ROWS, (31,)]),  # 55000
]

wrong = []
with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(client := connect(sites["A"]), "SET statement_timeout = '60s'; CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 30)")
    for text, expected in CASES:
        if (got := attempt(client, f"BEGIN; {text}")) != expected:
            wrong.append(f"{text} gave {got}")
        sql(client, "ROLLBACK")
        if (got := attempt(client, READ)) != ROWS:
            wrong.append(f"{text} left {got}")
verdict(bool(wrong), "; ".join(wrong) or "only the documented errors differ")
