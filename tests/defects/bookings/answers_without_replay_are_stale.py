"""Answers that no COMMIT replays go by another port's row as it was before a change that had been answered.

Class: wrong
Promise: docs/freshness.md: "A transaction that can write sees all that any site had answered before it started."
Cause: only the run in which a write had changed nothing was confirmed, and report copies were left out of that.
Right outcome: each block is shown the new number. Only rows that are read after their statement's answer may get `40001` instead.
"""

import itertools
import time

from defaults import attempt, cluster, connect, sql, verdict

TOML = """
sites = { A = 1, B = 1 }
links.A.B = 150
copies.sailings.A = ["B"]
report_copies.rates.A = ["B"]
settings.late_tables = ["sailings"]
"""
SCHEMA = """
CREATE TABLE sailings (port text, k int, n int, PRIMARY KEY (port, k));
CREATE TABLE rates (port text, k int, n int, PRIMARY KEY (port, k));
CREATE TABLE bookings (port text, k int, PRIMARY KEY (port, k));
CREATE SEQUENCE numbers;
INSERT INTO sailings SELECT 'A', k, 0 FROM generate_series(1, 99) k;
INSERT INTO rates SELECT 'A', k, 0 FROM generate_series(1, 99) k;
"""
MISS = "DELETE FROM bookings WHERE port = 'B' AND k = 0"
READ = "SELECT n FROM {table} WHERE port = 'A' AND k = {k}"
DIVIDE = "SELECT 1 / n FROM {table} WHERE port = 'A' AND k = {k}"
LATE_ROW = "SELECT CASE WHEN g = 300000 THEN (" + READ + ") END AS n, repeat('x', 50) FROM generate_series(1, 300000) g"
FORMS = {
    "a report copy after a write of no row": ("rates", [MISS, READ]),
    "a read after a write that failed": (
        "sailings",
        ["SAVEPOINT s", "INSERT INTO bookings VALUES ('B', NULL)", "ROLLBACK TO s", READ],
    ),
    "a read after a draw": ("sailings", ["SELECT nextval('numbers')", READ]),
    "a query that fails after a write": ("sailings", ["INSERT INTO bookings VALUES ('B', {k})", DIVIDE]),
    "a query that fails after a write of no row": ("sailings", [MISS, DIVIDE]),
    "the last row of a long answer": ("sailings", [MISS, LATE_ROW]),
}
keys = itertools.count(1)


def is_fresh(table, statements):
    k = next(keys)
    time.sleep(0.3)
    sql(owner, f"UPDATE {table} SET n = 1 WHERE port = 'A' AND k = {k}")
    *_, shown, ended = [attempt(desk, it.format(table=table, k=k)) for it in ("BEGIN", *statements, "COMMIT")]
    if LATE_ROW in statements and ended == "40001":
        return True
    return isinstance(shown, list) and shown[-1][0] == 1 and ended == -1


with cluster(TOML, "--memory", "256") as (folder, sites):
    owner, desk = connect(sites["A"]), connect(sites["B"])
    sql(owner, SCHEMA)
    time.sleep(2)
    stale = [name for name, form in FORMS.items() if not all([is_fresh(*form) for _ in range(3)])]
    verdict(bool(stale), f"these were not shown the new number: {stale}")
