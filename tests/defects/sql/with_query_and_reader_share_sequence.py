#!/usr/bin/python3
"""P92: a WITH query's reader gets the currval of PostgreSQL 15, or 0A000. Ordinary uses of sequences are not refused."""
from common import attempt, cluster, connect, sql, verdict

FUNCTIONS = """CREATE FUNCTION cur() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN currval('s'); END $$;
    CREATE FUNCTION put(x bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN INSERT INTO o (n) VALUES (x); RETURN lastval(); END $$"""
W = "WITH w AS (SELECT nextval('s') AS v FROM t)"
# A statement, and its allowed answers. The first is that of PostgreSQL.
CASES = [(f"{W} SELECT count(*) FROM w WHERE v = lastval()", [(30,)], "0A000"), (f"{W} SELECT count(*) FROM w WHERE v = cur()", [(30,)], "0A000"),
         (f"{W} SELECT v = currval('s') FROM w LIMIT 1", [(True,)], "0A000"), (f"{W} SELECT max(v) = currval('s') FROM w", [(True,)]),
         (f"{W} INSERT INTO o (n) SELECT v FROM w", 30), (f"{W} SELECT count(currval('o_id_seq')) FROM w", [(30,)]), (f"{W} SELECT count(put(v)) FROM w", [(30,)]),
         ("WITH w AS (SELECT currval('s') AS v FROM t) INSERT INTO o (n) SELECT v FROM w", 30),
         ("WITH w AS (SELECT nextval('s') AS v) SELECT count(*) FROM w, t WHERE v = currval('s')", [(30,)]),
         ("WITH i AS (INSERT INTO o (n) VALUES (1) RETURNING id) SELECT id = currval('o_id_seq') FROM i", [(True,)])]

wrong = []
with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(client := connect(sites["A"]), "SET statement_timeout = '60s'; CREATE SEQUENCE s; CREATE TABLE t (k int PRIMARY KEY); CREATE TABLE o (id serial PRIMARY KEY, n bigint)")
    sql(client, "INSERT INTO t SELECT generate_series(1, 30)")
    sql(client, FUNCTIONS)
    for text, *allowed in CASES:
        if (got := attempt(client, text)) not in allowed:
            wrong.append(f"{text} gave {got}")
verdict(bool(wrong), "; ".join(wrong) or "as in PostgreSQL, or refused")
