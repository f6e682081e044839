#!/usr/bin/python3
"""Three libraries are taken to behave as PostgreSQL 15 does, and in rare cases do not.

pg_query has version 18's grammar, which reserves more words and has one more escape. That escape is the only silent case. The base64 crate refuses
spare bits that PostgreSQL ignores. The stringprep crate prepares a few passwords otherwise than libpq, so the role is made and cannot log in.
Each case has PostgreSQL 15's answer.
"""

import psycopg2
from common import attempt, cluster, connect, sql, verdict

CASES = [
    ("CREATE TABLE audit (id int, system_user text); SELECT count(system_user) FROM audit", [(0,)]),
    ("CREATE FUNCTION json_value(n int) RETURNS int LANGUAGE sql AS 'SELECT n'; SELECT json_value(3)", [(3,)]),
    (r"SELECT E'a\vb'", [("avb",)]),
    ("SELECT encode(decode('QR==', 'base64'), 'hex')", [("41",)]),
]
PASSWORD = "harbour\u1d43gate"

with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    a = connect(sites["A"])
    wrong = [answer for query, due in CASES if (answer := attempt(a, query)) not in (due, "0A000")]
    sql(a, f"CREATE ROLE desk LOGIN PASSWORD '{PASSWORD}'")
    try:
        connect(sites["A"], user="desk", password=PASSWORD)
    except psycopg2.OperationalError:
        wrong.append("no login")
    verdict(bool(wrong), f"{len(wrong)} of {len(CASES) + 1} differ: {wrong}")
