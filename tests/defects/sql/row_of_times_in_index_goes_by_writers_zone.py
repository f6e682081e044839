"""A local time inside an uncast ROW is read in each writer's time zone, so a partial unique index that has one admits a
duplicate, and a generated column differs between equal rows.

A default such as `DEFAULT ROW('2027-06-01', '2027-09-01')` moves with the writer's zone too.

Class: wrong
Promise: docs/time-zones.md, "A literal in a default, a CHECK or a view keeps the moment that it meant to its author", and "An
index or a generated column cannot call a function that depends on the zone". docs/indexes.md has UNIQUE.
Cause: `row_value` (crates/sql/src/compile/row_value.rs) settles the fields as text, and the implicit cast from `record`
(`Record::convert`, by crates/value/src/cast.rs) reads them later in the session's zone. `pin_moments` (ddl/texts.rs) sees no
moment. Only a written cast goes by `cast_row`.
Right outcome: the second booking gets `23505`, as in the control, which casts the row, and as in PostgreSQL 15. Or the index
is refused.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    site = sites["A"]
    db = connect(site)
    sql(db, "SET TIME ZONE 'Asia/Singapore'")
    sql(db, "CREATE TYPE season AS (opens timestamptz, closes timestamptz)")
    sql(
        db,
        "CREATE FUNCTION during(at timestamptz, s season) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT at >= (s).opens AND at < (s).closes'",
    )
    far = connect(site)
    sql(far, "SET TIME ZONE 'Europe/Amsterdam'")
    seen = {}
    for table, cast in {"control": "::season", "offers": ""}.items():
        sql(db, f"CREATE TABLE {table} (id int PRIMARY KEY, customer int, at timestamptz)")
        made = attempt(db, f"CREATE UNIQUE INDEX ON {table} (customer) WHERE during(at, ROW('2027-06-01', '2027-09-01'){cast})")
        answers = [
            attempt(writer, f"INSERT INTO {table} VALUES ({id}, 7, '2027-06-01 02:00+08')") for id, writer in enumerate((db, far))
        ]
        seen[table] = made if isinstance(made, str) else answers
    if seen["control"] != [1, "23505"]:
        not_staged(f"the control got {seen['control']}")
    verdict(
        seen["offers"] == [1, 1],
        f"two equal rows, written from Singapore and Amsterdam under a unique index, got {seen['offers']}",
    )
