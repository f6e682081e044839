#!/usr/bin/python3
"""P92: a FOR loop over a materialized WITH query with FOR UPDATE is given a row that it has deleted. PostgreSQL 15 skips that row."""
from common import attempt, cluster, connect, sql, verdict

STORED = "WITH due AS MATERIALIZED (SELECT n FROM jobs ORDER BY k FOR UPDATE) SELECT * FROM due"
NESTED = "WITH due AS MATERIALIZED (SELECT * FROM (SELECT n FROM jobs ORDER BY k FOR UPDATE) AS it) SELECT * FROM due"
OUTSIDE = "WITH due AS (SELECT n FROM jobs) SELECT * FROM due FOR UPDATE"
# A query, the row that the loop's body deletes, and how many rows the loop may be given.
CASES = [(STORED, "20", [19, "0A000"]), (NESTED, "20", [19, "0A000"]), (STORED, "r.n", [20]), (OUTSIDE, "r.n", [20]), (OUTSIDE, "20", [20])]

wrong = []
with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(client := connect(sites["A"]), "SET statement_timeout = '60s'; CREATE TABLE log (n int)")
    sql(client, "CREATE TABLE jobs (k int PRIMARY KEY, n int); INSERT INTO jobs SELECT k, k FROM generate_series(1, 20) AS k")
    for query, deleted, allowed in CASES:
        loop = f"FOR r IN {query} LOOP INSERT INTO log VALUES (r.n); DELETE FROM jobs WHERE k = {deleted}; END LOOP"
        if (got := attempt(client, f"BEGIN; DO $$ DECLARE r record; BEGIN {loop}; END $$; DELETE FROM log")) not in allowed:
            wrong.append(f"{query} gave {got} while row {deleted} was deleted")
        sql(client, "ROLLBACK")
verdict(bool(wrong), "; ".join(wrong) or "no changed row was shown, and the ordinary loop goes on")
