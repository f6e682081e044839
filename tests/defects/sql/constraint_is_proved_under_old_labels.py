"""A migration that renames an enum's labels and adds a unique index or a CHECK has the ports prove those under the old labels, so
both are made although rows break them.

The partial index is also filled by the old labels and then used under the new. So it holds two rows with one key, and queries
that go through it miss committed rows for good. If the renames are committed first, or the table has only one site, the same
statements get `23505` and `23514`.

Class: wrong
Promise: docs/migrations.md: "A constraint is made only if it holds at every owner, and then no site commits a row that breaks
it." docs/guarantees.md: "A unique index is made only if it holds at every site". docs/types.md: `RENAME VALUE` also works "on
a table that many ports write".
Cause: the trial of an index or a rule (`Validation`, crates/sql/src/validation.rs) is committed apart from its transaction, as
text, and each owner compiles that under the committed catalog. `for_older_rows` (crates/sql/src/ddl/proof.rs) and
crates/sql/src/ddl/unique.rs allow for the transaction's changes of the table's columns, but not for its changes of a type.
Renaming a composite's attributes, or making a domain anew, does the same. For the same reason a CHECK that names the new label
gets a false `22P02`.
Right outcome: both migrations fail, with `23505` and `23514` as the controls do, or with `0A000`.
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
INDEX = "CREATE UNIQUE INDEX ON bookings{0} (port, slot) WHERE stage = 'open'"
CHECK = "ALTER TABLE bookings{0} ADD CHECK (stage <> 'open' OR id = 1)"


def migrate(number, constraint, is_one_transaction):
    sql(admin, SCHEMA.format(number))
    sql(owner, ROWS.format(number))
    if not is_one_transaction:
        sql(admin, RENAMES.format(number))
    answer = attempt(admin, (f"{RENAMES}; {constraint}" if is_one_transaction else constraint).format(number))
    return "made" if answer == -1 else answer


with cluster(TOML, "--memory", "256") as (folder, sites):
    admin, owner = connect(sites["A"]), connect(sites["B"])
    controls = [migrate(1, INDEX, False), migrate(2, CHECK, False)]
    if controls != ["23505", "23514"]:
        not_staged(f"with the renames committed first: {controls}")
    seen = [migrate(3, INDEX, True), migrate(4, CHECK, True)]
    time.sleep(1)
    found = [
        attempt(owner, f"SELECT id FROM bookings3 WHERE port = 'B' AND slot = 2 AND {stage} = 'open'")
        for stage in ("stage", "stage::text")
    ]
    verdict(
        "made" in seen,
        f"the index and the CHECK gave {seen}, and the controls {controls}. Slot 2's open bookings are {found[0]} by the index, and {found[1]} by a scan",
    )
