#!/usr/bin/python3
"""Two statements that PostgreSQL runs are refused, by checks that are coarser than they need be.

Class: promise
Cause: journal/bugs/two_right_statements_are_refused.md.
Right outcome: PostgreSQL's answers.
"""

from defaults import attempt, cluster, connect, sql, verdict

CASES = {
    "currval": "WITH w AS (SELECT nextval('s') FROM t WHERE port = 'A' ORDER BY 1) TABLE w LIMIT 1; SELECT currval('s')",
    "rename": """BEGIN; DECLARE c CURSOR FOR SELECT * FROM t WHERE port = 'A'; ALTER TABLE t RENAME TO old;
        ALTER TABLE u RENAME TO t; ALTER TABLE t ADD n int; SELECT 2""",
}

with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n") as (_, sites):
    a = connect(sites["A"])
    for table in "tu":
        sql(a, f"CREATE TABLE {table} (port text, id int, PRIMARY KEY (port, id))")
    sql(a, "CREATE SEQUENCE s")
    sql(a, "INSERT INTO t VALUES ('A', 1), ('A', 2)")
    got = {name: attempt(a, text) for name, text in CASES.items()}
verdict(any(isinstance(it, str) for it in got.values()), str(got))
