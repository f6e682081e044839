#!/usr/bin/python3
"""P96: ALTER TABLE, DROP TABLE and CREATE INDEX are accepted while a cursor of the same transaction reads the table. PostgreSQL 15 says 55006."""
from common import attempt, cluster, connect, sql, verdict

OPEN = "DECLARE c CURSOR FOR TABLE t"
CHANGES = ["ALTER TABLE t ADD m int", "DROP TABLE t CASCADE", "CREATE INDEX ON t (n)", "TRUNCATE t"]
# What comes before a change, and what PostgreSQL then answers to it.
BEFORE = [(OPEN, "55006"), ("DECLARE c CURSOR FOR TABLE v", "55006"), (f"{OPEN}; CLOSE c", -1), (f"SAVEPOINT s; {OPEN}; ROLLBACK TO s", -1),
          ("DECLARE c CURSOR FOR TABLE other", -1), ("DECLARE c CURSOR WITH HOLD FOR TABLE t; COMMIT; BEGIN", -1),
          (f"{OPEN}; ALTER TABLE t RENAME TO away; CREATE TABLE t (n int)", -1),
          (f"{OPEN}; ALTER TABLE t RENAME TO away; ALTER TABLE other RENAME k TO n; ALTER TABLE other RENAME TO t", -1),
          ("ALTER TABLE t RENAME TO away; DECLARE c CURSOR FOR TABLE away; ALTER TABLE away RENAME TO t", "55006"),
          (f"DROP TABLE t CASCADE; CREATE TABLE t (n int); {OPEN}", "55006"), (f"TRUNCATE t; {OPEN}", "55006")]
CASES = [(before, change, expected) for before, expected in BEFORE for change in CHANGES] + [(OPEN, "ALTER TABLE t RENAME TO away", -1)]

wrong = []
with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(client := connect(sites["A"]), "SET statement_timeout = '60s'; CREATE TABLE t (k int PRIMARY KEY, n int); CREATE VIEW v AS SELECT k FROM t; CREATE TABLE other (k int)")
    for before, change, expected in CASES:
        sql(client, f"BEGIN; {before}")
        if (got := attempt(client, change)) != expected:
            wrong.append(f"{before}; {change} gave {got}")
        sql(client, "ROLLBACK; CLOSE ALL")
verdict(bool(wrong), "; ".join(wrong) or "as in PostgreSQL")
