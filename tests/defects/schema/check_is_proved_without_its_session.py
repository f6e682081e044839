#!/usr/bin/python3
"""The other sites try a new CHECK without its session's settings, and without the name that its transaction has given the table.

So a CHECK on `current_setting` is made over rows that break it, or refused for rows that do not (`for_older_rows` in crates/sql/src/ddl/proof.rs).
Promise: "A constraint is made only if it holds at every owner" (docs/guarantees.md), and P92.
"""
from common import attempt, cluster, connect, sql, verdict

TOML = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n"
# Each migration, over a row at B with x = 1, and the outcomes that are right.
CASES = [
    ("SET app.most = '0'; ALTER TABLE {t} ADD CHECK (x <= current_setting('app.most', true)::int)", ["23514", "0A000"]),
    ("SET app.most = '9'; ALTER TABLE {t} ADD CHECK (x <= current_setting('app.most')::int)", [-1, "0A000"]),
    ("ALTER TABLE {t} RENAME TO new_{t}; ALTER TABLE new_{t} ADD CHECK (new_{t}.x > 0)", [-1]),
    ("ALTER TABLE {t} RENAME TO new_{t}; ALTER TABLE new_{t} ADD CHECK (new_{t}.x > 1)", ["23514"]),
]

with cluster(TOML, "--memory", "256") as (folder, sites):
    at_a, at_b, seen = connect(sites["A"]), connect(sites["B"]), []
    for n, (migration, expected) in enumerate(CASES):
        sql(at_a, f"CREATE TABLE t{n} (port text, id int, x int, PRIMARY KEY (port, id))")
        sql(at_b, f"INSERT INTO t{n} VALUES ('B', 1, 1)")
        outcome = attempt(at_a, migration.format(t=f"t{n}"))
        seen += [f"migration {n} gave {outcome}, not {expected[0]}"] * (outcome not in expected)
    verdict(bool(seen), "; ".join(seen) or "each CHECK was judged as its session meant it, or refused")
