#!/usr/bin/python3
"""The other sites try a new CHECK in UTC and in the default IntervalStyle, whatever its session has, and so it is made over rows that break it.

`for_older_rows` (crates/sql/src/ddl/proof.rs) does not refuse what a query of that session would be refused.
Promise: "A constraint is made only if it holds at every owner" (docs/guarantees.md), and P92.
"""
import os
from common import attempt, cluster, connect, sql, verdict

TOML = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n"
# The zone at login, the migration, and the outcomes that are right. In Tokyo, B's row is of the second of January.
CASES = [
    ("Asia/Tokyo", "ALTER TABLE t ADD CHECK (moment::date = '2020-01-01')", ["23514", "0A000"]),
    ("Asia/Tokyo", "ALTER TABLE t ADD CHECK (moment::date = '2020-01-02')", [-1, "0A000"]),
    ("UTC", "SET IntervalStyle = iso_8601; ALTER TABLE t ADD CHECK (span::text <> 'P1D')", ["23514", "0A000"]),
    ("Asia/Tokyo", "ALTER TABLE t ADD CHECK (moment > '2020-01-01 00:00+00'), ALTER moment SET NOT NULL", [-1]),
    ("UTC", "ALTER TABLE t ADD CHECK (moment::date = '2020-01-01')", [-1]),
]

with cluster(TOML, "--memory", "256") as (folder, sites):
    at_a, at_b, seen = connect(sites["A"]), connect(sites["B"]), []
    for n, (zone, migration, expected) in enumerate(CASES):
        sql(at_a, f"CREATE TABLE t{n} (port text, id int, moment timestamptz, span interval, PRIMARY KEY (port, id))")
        sql(at_b, f"INSERT INTO t{n} VALUES ('B', 1, '2020-01-01 20:00+00', '1 day')")
        os.environ["PGTZ"] = zone
        outcome = attempt(connect(sites["A"]), migration.replace("TABLE t", f"TABLE t{n}"))
        seen += [f"migration {n} gave {outcome}, not {expected[0]}"] * (outcome not in expected)
    verdict(bool(seen), "; ".join(seen) or "each CHECK was judged as its session meant it, or refused")
