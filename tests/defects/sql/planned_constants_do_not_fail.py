#!/usr/bin/python3
"""A query is answered where PostgreSQL fails while it plans (P92).

PostgreSQL 15 fails each case with 22012 while it plans. Here each gives the rows that it defines, which is none, and fails with 22012 as soon
as a row reaches the division.
"""
from common import attempt, cluster, connect, sql, verdict

CASES = [
    "SELECT 1 / zero FROM (SELECT 0 AS zero) AS s, generate_series(1, 0)",
    "SELECT inverse(0) FROM generate_series(1, 0)",
    "SELECT 1 / CASE WHEN 1 IN (1, n) THEN 0 END FROM generate_series(1, 0) AS n",
]

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    client = connect(sites["A"])
    sql(client, "CREATE FUNCTION inverse(integer) RETURNS integer IMMUTABLE LANGUAGE sql AS 'SELECT 1 / $1'")
    seen = {case: (attempt(client, case), attempt(client, case.replace("series(1, 0)", "series(1, 1)"))) for case in CASES}
    assert all(none in ([], "22012") and one == "22012" for none, one in seen.values()), seen
    wrong = {case: got for case, got in seen.items() if got != ("22012", "22012")}
    verdict(bool(wrong), str(wrong or "22012, with or without a row to divide"))
