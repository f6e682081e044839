"""After ALTER TYPE ... ADD ATTRIBUTE, deleting a row leaves its entry in a unique index `WHERE spot IS NOT NULL`, so the value
can never be used again.

Class: wrong. An empty table answers `23505`, even under ON CONFLICT DO NOTHING. No function of a user's is involved.
Promise: docs/types.md, "Enums, domains and composite types mean what they do in PostgreSQL 15." docs/indexes.md, an index "is
written with the rows".
Cause: a row with a NULL field is not `IS NOT NULL`, so the new attribute changes the predicate's value for each old row.
`alter` (crates/sql/src/ddl/user_type.rs, `TypeChange::Fields`) compares only what the texts bind, and neither rebuilds the
index nor refuses. `Machine::entries` (run/index_upkeep.rs) then finds no entry to remove.
Right outcome: on PostgreSQL 15 the INSERT into the emptied table succeeds. Refusing the ALTER TYPE or the index is right too.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def run(name, adds):
    sql(connection, f"CREATE TYPE {name}_spot AS (bay int, tier int)")
    sql(connection, f"CREATE TABLE {name} (id int PRIMARY KEY, container text, spot {name}_spot)")
    attempt(connection, f"CREATE UNIQUE INDEX ON {name} (container) WHERE spot IS NOT NULL")
    sql(connection, f"INSERT INTO {name} VALUES (1, 'TMKU1', (1, 1))")
    is_added = adds and attempt(connection, f"ALTER TYPE {name}_spot ADD ATTRIBUTE stack int") == -1
    sql(connection, f"DELETE FROM {name}")
    left = sql(connection, f"SELECT count(*) FROM {name}")[0][0]
    return left, attempt(connection, f"INSERT INTO {name} VALUES (2, 'TMKU1', {'(2, 2, 2)' if is_added else '(2, 2)'})")


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    control = run("control", False)
    if control != (0, 1):
        not_staged(f"without the new attribute: {control}")
    left, answer = run("stowage", True)
    verdict((left, answer) != (0, 1), f"an INSERT into a table of {left} rows gave {answer}")
