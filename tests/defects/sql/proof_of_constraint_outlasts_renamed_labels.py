"""An open migration's unique index and CHECK keep their proofs when another session renames the enum's labels before its COMMIT,
and are then made over rows that break them.

The COMMIT compiles `stage = 'open'` anew, for other rows than the ports have checked. The index is also filled by the old
labels, so it holds two rows with one key, and queries that go through it miss rows. If a function of the index is replaced in
that gap, the COMMIT gets `40001`.

Class: wrong
Promise: docs/guarantees.md: "A unique index is made only if it holds at every site, whatever is written or crashes meanwhile."
docs/migrations.md: "A constraint is made only if it holds at every owner".
Cause: `Validation::finding_in` (crates/sql/src/validation.rs) matches a statement with its trial by their text, and `RENAME
VALUE` (crates/sql/src/ddl/user_type.rs) neither ends nor rewrites a trial that has the label. `RENAME ATTRIBUTE` and a domain
that is made anew do the same.
Right outcome: the COMMIT or the rename fails, or the constraint ends up naming 'legacy', as it does if the rename comes after
the COMMIT.
"""

import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TOML = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n"
SCHEMA = """
CREATE TYPE stage{0} AS ENUM ('open', 'new');
CREATE TABLE bookings{0} (port text, id int, slot int, stage stage{0}, PRIMARY KEY (port, id))
"""
ROWS = "INSERT INTO bookings{0} SELECT 'B', n, CASE n WHEN 3 THEN 2 ELSE n END, CASE n WHEN 1 THEN 'open' ELSE 'new' END::stage{0} FROM generate_series(1, 3000) n"
RENAMES = "ALTER TYPE stage{0} RENAME VALUE 'open' TO 'legacy'; ALTER TYPE stage{0} RENAME VALUE 'new' TO 'open'"
# Each with a query for its definition. Both hold before the renames, and under the label 'open' neither holds afterwards.
CONSTRAINTS = [
    (
        "CREATE UNIQUE INDEX rule{0} ON bookings{0} (port, slot) WHERE stage = 'open'",
        "SELECT indexdef FROM pg_indexes WHERE indexname = 'rule{0}'",
    ),
    (
        "ALTER TABLE bookings{0} ADD CONSTRAINT rule{0} CHECK (stage <> 'open' OR id = 1)",
        "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'rule{0}'",
    ),
]
numbers = iter(range(10))


def is_broken(constraint, definition, renames_in_gap):
    number = next(numbers)
    sql(admin, SCHEMA.format(number))
    sql(other, ROWS.format(number))
    sql(admin, "BEGIN")
    sql(admin, constraint.format(number))
    if not renames_in_gap:
        sql(admin, "COMMIT")
    has_renamed = attempt(other, RENAMES.format(number)) == -1
    if renames_in_gap:
        attempt(admin, "COMMIT")
    time.sleep(1)
    made = sql(admin, definition.format(number))
    return has_renamed and any("'open'" in text for (text,) in made)


with cluster(TOML, "--memory", "256") as (folder, sites):
    admin, other = connect(sites["A"]), connect(sites["B"])
    if any([is_broken(*it, False) for it in CONSTRAINTS]):
        not_staged("a rename after the COMMIT did not reach the constraint")
    seen = [is_broken(*it, True) for it in CONSTRAINTS]
    found = [
        attempt(other, f"SELECT id FROM bookings2 WHERE port = 'B' AND slot = 2 AND {stage} = 'open'")
        for stage in ("stage", "stage::text")
    ]
    verdict(
        any(seen),
        f"the index and the CHECK were made over rows that break them: {seen}. Slot 2's open bookings are {found[0]} by the index, and {found[1]} by a scan",
    )
