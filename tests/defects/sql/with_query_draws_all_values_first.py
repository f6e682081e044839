#!/usr/bin/python3
"""P92: a WITH query that uses a sequence computes all its rows before the first is read. PostgreSQL 15 computes each when it is wanted."""
from common import attempt, cluster, connect, sql, verdict

LOOP = """CREATE FUNCTION f() RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE r record; n bigint := 0; first bigint := nextval('s'); BEGIN
    FOR r IN WITH w AS (SELECT currval('s') AS v FROM t) TABLE w LOOP n := n + (r.v <> first)::int; PERFORM nextval('s'); END LOOP; RETURN n; END $$; SELECT f()"""
# Each counts rows, so that it holds whatever values a sequence has.
CASES = [("WITH w AS (SELECT nextval('s') AS v FROM t) SELECT count(*) FROM w WHERE v = currval('s')", 30), (LOOP, 20)]

wrong = []
with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(client := connect(sites["A"]), "SET statement_timeout = '60s'; CREATE SEQUENCE s; CREATE TABLE t (k int PRIMARY KEY)")
    sql(client, "INSERT INTO t SELECT generate_series(1, 30)")
    for text, expected in CASES:
        if (got := attempt(client, text)) not in ([(expected,)], "0A000"):
            wrong.append(f"{got} in place of {expected}")
verdict(bool(wrong), "; ".join(wrong) or "as in PostgreSQL")
