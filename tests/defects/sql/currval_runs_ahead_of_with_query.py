#!/usr/bin/python3
"""P92: currval is that of a WITH query's last row. In PostgreSQL 15 it is that of the last row read."""
from common import attempt, cluster, connect, sql, verdict

CASES = [("WITH w AS (SELECT nextval('s') AS v FROM t) INSERT INTO o (n) SELECT v FROM w LIMIT 1; SELECT count(*) FROM o WHERE n = currval('s')", 1),
         ("WITH i AS (INSERT INTO o (n) SELECT k FROM t RETURNING id) SELECT count(*) FROM i WHERE id = currval('o_id_seq')", 30)]

wrong = []
with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(client := connect(sites["A"]), "SET statement_timeout = '60s'; CREATE SEQUENCE s; CREATE TABLE t (k int PRIMARY KEY); CREATE TABLE o (id serial PRIMARY KEY, n bigint)")
    sql(client, "INSERT INTO t SELECT generate_series(1, 30)")
    for text, expected in CASES:
        if (got := attempt(client, text)) not in ([(expected,)], "0A000"):
            wrong.append(f"{got} in place of {expected}")
verdict(bool(wrong), "; ".join(wrong) or "as in PostgreSQL")
