"""A FOR loop that is left early fails on a row that PostgreSQL never computes.

Class: promise
Promise: P92.
Right outcome: PostgreSQL's, which in a block fetches 10 rows and then 50 at a time.
"""

from defaults import attempt, cluster, connect, sql, verdict

LOOP = """BEGIN; DO $$ DECLARE r record; BEGIN FOR r IN SELECT k, 1 / (k - {}) FROM generate_series(1, 99) k LOOP
          EXIT WHEN r.k = {}; END LOOP; END $$; SELECT 1"""
# The row that fails, the last that is wanted, and the outcome.
CASES = [(1, 1, "22012"), (10, 1, "22012"), (11, 10, [(1,)]), (60, 11, "22012"), (61, 60, [(1,)]), (61, 0, "22012")]

with cluster("[sites]\nA = 1\n") as (_, sites):
    a, wrong = connect(sites["A"]), []
    for failing, last, expected in CASES:
        if (got := attempt(a, LOOP.format(failing, last))) != expected:
            wrong.append((failing, last, got))
        sql(a, "ROLLBACK")
verdict(bool(wrong), f"wrong outcomes: {wrong}")
