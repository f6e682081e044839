#!/usr/bin/python3
"""P92: a FOR loop whose query uses a sequence computes all its rows before the first turn. PostgreSQL 15 computes ten, and then fifty at a time."""
from common import attempt, cluster, connect, sql, verdict

# A loop's query, its body, and the number that PostgreSQL gives. Each counts draws, so that it holds whatever values a sequence has.
CASES = [("SELECT currval('s') AS v FROM t", "n := n + (r.v <> first)::int; PERFORM nextval('s')", 20),
         ("SELECT nextval('s') AS v FROM t", "n := n + (r.v = currval('s'))::int", 2),
         ("SELECT k FROM t WHERE nextval('s') > 0", "DELETE FROM t; n := n + 1", 30)]

wrong = []
with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(client := connect(sites["A"]), "SET statement_timeout = '60s'; CREATE SEQUENCE s; CREATE TABLE t (k int PRIMARY KEY)")
    sql(client, "INSERT INTO t SELECT generate_series(1, 30)")
    for query, body, expected in [*CASES[:2], *((f"{query} FOR UPDATE", *rest) for query, *rest in CASES[:2]), CASES[2]]:
        sql(client, f"""CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; n int := 0; first bigint := nextval('s');
            BEGIN FOR r IN {query} LOOP {body}; END LOOP; RETURN n; END $$""")
        if (got := attempt(client, "SELECT f()")) != [(expected,)]:
            wrong.append(f"{query} gave {got}")
verdict(bool(wrong), "; ".join(wrong) or "the loops drew as in PostgreSQL")
