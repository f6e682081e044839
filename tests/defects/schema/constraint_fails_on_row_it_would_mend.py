#!/usr/bin/python3
"""A migration that removes the bad rows and adds a constraint fails on a bad row, if its first run was too early to see any.

`await_verdicts` (crates/session/src/validation.rs) goes by the owners that the first run wrote, and fails without another run. No serial order gives that error.
Promise: "A statement that can write never fails ... because its view is too old" (docs/sql.md).
"""
from common import attempt, cluster, connect, sql, verdict

TOML = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 80 }\n[groups]\nG = ["A", "B"]\n'
MIGRATIONS = [
    "UPDATE {t} SET x = 0 WHERE port = 'G' AND x IS NULL; ALTER TABLE {t} ALTER x SET NOT NULL",
    "DELETE FROM {t} WHERE port = 'G' AND id > 1; ALTER TABLE {t} ADD CHECK (id < 2)",
    "DELETE FROM {t} WHERE port = 'G' AND id > 1; ALTER TABLE {t} ADD UNIQUE (port, y)",
]

with cluster(TOML, "--memory", "256") as (folder, sites):
    at_a, at_b, seen = connect(sites["A"]), connect(sites["B"]), []
    for n, migration in enumerate(MIGRATIONS):
        sql(at_a, f"CREATE TABLE t{n} (port text, id int, x int, y int, PRIMARY KEY (port, id))")
        # It is acknowledged a link's delay before A has it.
        sql(at_b, f"INSERT INTO t{n} VALUES ('G', 1, 1, 1), ('G', 2, NULL, 1)")
        outcome = attempt(at_a, migration.format(t=f"t{n}"))
        seen += [f"migration {n} gave {outcome}"] * (outcome != -1)
    verdict(bool(seen), "; ".join(seen) or "each migration mended the row that it had not seen at first")
