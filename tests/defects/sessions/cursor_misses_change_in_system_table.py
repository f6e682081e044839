#!/usr/bin/python3
"""P96: a cursor over a system table shows what held before its transaction's SET or DDL, where PostgreSQL 15 shows what holds at the fetch."""
from common import attempt, cluster, connect, sql, verdict

DEFINITION = "(VALUES ('CREATE INDEX i ON public.t USING btree (berth)')) AS it (indexdef)"
# A query, a change between its DECLARE and its FETCH, and PostgreSQL's rows.
CASES = [("setting FROM pg_settings WHERE name = 'application_name'", "SET application_name = 'later'", [("later",)]),
         (f"indexname FROM pg_indexes JOIN {DEFINITION} USING (indexdef)", "ALTER TABLE t RENAME berth TO moved", [])]

wrong = []
with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(client := connect(sites["A"]), "SET statement_timeout = '60s'; CREATE TABLE t (berth int); CREATE INDEX i ON t (berth)")
    for query, change, expected in CASES:
        # A plain write changes none of them, and must not be held against the cursor.
        for between, allowed in (change, [expected, "0A000"]), ("DELETE FROM t", [sql(client, f"SELECT {query}")]):
            for text in "BEGIN", f"DECLARE c CURSOR FOR SELECT {query}", between:
                sql(client, text)
            if (told := attempt(client, "FETCH ALL c")) not in allowed:
                wrong.append(f"{query} gave {told} after {between}")
            sql(client, "ROLLBACK")
verdict(bool(wrong), "; ".join(wrong) or "nothing out of date was shown")
