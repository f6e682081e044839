"""After a change to any type, even one new label, a transaction cannot make an index with a function, though neither uses that type.

Class: promise. d35c3701 commits all three.
Promise: docs/migrations.md asks to commit first only a rename, a change of attributes or a drop of a type that the index uses.
The error too speaks of "a type that it uses".
Cause: `is_affected` in crates/sql/src/ddl/tried_types.rs has `_ if calls => true`, so any change to any type ends the trial of an index
that calls a function. `indexed_types::uses` can tell which types a function reaches.
Right outcome: each migration commits.
The control makes the index first.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

INDEX = "CREATE INDEX ON {0}_customers (folded(name))"
CHANGES = {"label": "ALTER TYPE {0} ADD VALUE 'reefer'", "rename": "ALTER TYPE {0} RENAME TO {0}_old", "drop": "DROP TYPE {0}"}


def migrate(name, *steps):
    sql(a, f"CREATE TYPE {name} AS ENUM ('dry'); CREATE TABLE {name}_customers (port text, name text, PRIMARY KEY (port, name))")
    return attempt(a, "; ".join(steps).format(name))


with cluster("sites = { A = 1, B = 1 }\nlinks = { A = { B = 10 } }\n") as (folder, sites):
    a = connect(sites["A"])
    sql(a, "CREATE FUNCTION folded(x text) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT lower(x) $$")
    if (control := migrate("control", INDEX, CHANGES["label"])) != -1:
        not_staged(f"the control got {control}")
    seen = {kind: migrate(f"kind_{kind}", change, INDEX) for kind, change in CHANGES.items()}
    verdict(set(seen.values()) != {-1}, f"the index after a change to an unrelated type: {seen}")
