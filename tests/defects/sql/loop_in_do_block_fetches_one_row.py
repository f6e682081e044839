#!/usr/bin/python3
"""P92: a FOR loop in a DO that is left at once has called its query's function once. Inside a transaction block PostgreSQL 15 calls it ten times."""
from common import attempt, cluster, connect, sql, verdict

LOOP = "DO $$ DECLARE r record; BEGIN FOR r IN SELECT draw() FROM generate_series(1, 30) LOOP EXIT; END LOOP; END $$"

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    client = connect(sites["A"])
    sql(client, "SET statement_timeout = '60s'; CREATE SEQUENCE s; CREATE FUNCTION draw() RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('s') $$")
    calls = attempt(client, f"{LOOP}; SELECT currval('s')")
    # Unlike a sequence's values, rows show what the run that commits has done.
    sql(client, "CREATE TABLE log (n int); CREATE OR REPLACE FUNCTION draw() RETURNS bigint LANGUAGE sql AS 'INSERT INTO log VALUES (1) RETURNING 1::bigint'")
    rows = []
    for texts in [LOOP], ["BEGIN", LOOP, "COMMIT"], ["BEGIN", f"/* first */ {LOOP}", "COMMIT"]:
        for text in texts:
            sql(client, text)
        rows.append(sql(client, "DELETE FROM log"))
verdict(calls not in ([(10,)], "0A000") or rows != [1, 10, 10], f"the number of calls was {calls}, and alone and in blocks {rows}")
