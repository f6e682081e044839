#!/usr/bin/python3
"""A query gets its answer, where PostgreSQL 15 fails while it plans.

PostgreSQL's planner finds constants that we do not (crates/sql/src/compile/constants.rs), and computes what follows from them though no row
reaches it. Each case gets 22012 there, and passes with that or with 0A000.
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
    answered = [case for case in CASES if attempt(client, case) not in ("22012", "0A000")]
    verdict(bool(answered), f"{len(answered)} of {len(CASES)} queries are answered")
