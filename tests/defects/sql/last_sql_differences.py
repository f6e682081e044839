#!/usr/bin/python3
"""A few statements are accepted, and silently mean something else than in PostgreSQL 15.

Each case has PostgreSQL 15's answer, and passes with that or with 0A000 at any step.
"""
import threading
from common import attempt, cluster, connect, sql, verdict

CASES = [
    ("a constant that fails is not reached", "SELECT 1 / 0 FROM generate_series(1, 0)", "22012"),
    ("the last digit of cbrt", "SELECT cbrt(2)::text", [("1.2599210498948734",)]),
    ("a time zone before 1970", "SELECT (timestamptz '1930-01-01 00:00+00' AT TIME ZONE 'Europe/Amsterdam')::text", [("1930-01-01 00:19:32",)]),
    ("setval backwards is rolled back", "CREATE SEQUENCE s | SELECT setval('s', 100) | BEGIN | SELECT setval('s', 10) | ROLLBACK | SELECT nextval('s')", [(11,)]),
    ("VACUUM in a block", "BEGIN | VACUUM", "25001"),
    ("a serial column needs no grant", "CREATE ROLE desk LOGIN PASSWORD 'a long secret' | CREATE TABLE notes (id serial) | GRANT INSERT ON notes TO desk"
        " | as desk INSERT INTO notes DEFAULT VALUES", "42501"),
]

with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    wrong = []
    for name, steps, due in CASES:
        connection = connect(sites["A"])
        answers = [attempt(connect(sites["A"], user="desk", password="a long secret") if step.startswith("as desk ") else connection, step.removeprefix("as desk "))
                   for step in steps.split(" | ")]
        connection.close()
        if "0A000" not in answers and answers[-1] != due:
            wrong.append(name)
            print(f"{name}: {answers[-1]}, where PostgreSQL gives {due}")
    holder, waiter = connect(sites["A"]), connect(sites["A"])
    sql(holder, "SELECT pg_advisory_lock(1)")
    threading.Timer(1, holder.close).start()
    if attempt(waiter, "SELECT clock_timestamp() > statement_timestamp() + '0.1 s' FROM (SELECT pg_advisory_lock(1)) AS waited") == [(False,)]:
        wrong.append("clock_timestamp() leaves out a wait")
        print(wrong[-1])
    verdict(bool(wrong), f"{len(wrong)} of {len(CASES) + 1} cases differ silently")
