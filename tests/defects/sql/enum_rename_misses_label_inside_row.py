"""RENAME VALUE passes over a label inside an uncast ROW in a default, so every insert that takes the default fails, and once the
old name is used again it silently stores that other value.

The same holds for a row that is a function's argument or a field of another row, in a view, an index or a generated column.

Class: wrong
Promise: docs/types.md, "A rename reaches the defaults, checks, indexes and views that have the label."
Cause: `row_value` (crates/sql/src/compile/row_value.rs) settles the fields as text, so no `Binding::Label` is noted, and
`Watch::follow` (ddl/texts.rs) finds the meaning unchanged. Only a written cast goes by `cast_row`.
Right outcome: the default gives the new name both times, as the control's does, which casts the row, and as in PostgreSQL 15.
Or the rename is refused.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    site = sites["A"]
    db = connect(site)
    sql(db, "CREATE TYPE stage AS ENUM ('held', 'loaded'); CREATE TYPE progress AS (stage stage, tries int)")
    sql(db, "CREATE TABLE control (id int PRIMARY KEY, progress progress DEFAULT ROW('held', 0)::progress)")
    sql(db, "CREATE TABLE bookings (id int PRIMARY KEY, progress progress DEFAULT ROW('held', 0))")
    if isinstance(renamed := attempt(db, "ALTER TYPE stage RENAME VALUE 'held' TO 'reserved'"), str):
        verdict(False, f"the rename got {renamed}")

    def insert(table, id):
        return attempt(db, f"INSERT INTO {table} (id) VALUES ({id}) RETURNING (progress).stage::text")

    control, seen = [insert("control", 1)], [insert("bookings", 1)]
    sql(db, "ALTER TYPE stage ADD VALUE 'held'")
    control.append(insert("control", 2))
    seen.append(insert("bookings", 2))
    if control != [[("reserved",)]] * 2:
        not_staged(f"the control got {control}")
    verdict(seen != control, f"after the rename, and again after a new 'held' was added, the default gave {seen}")
