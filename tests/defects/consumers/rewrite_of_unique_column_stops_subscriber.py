"""A rewrite that scales a unique column goes as updates that collide, which stops a subscriber with that index.

It is a new way to reach handed_unique_value_stops_subscriber. While rewrites went as a TRUNCATE, such a subscriber went on.

Class: promise
Promise: docs/replication.md: "At PostgreSQL, make the same tables". "It copies the rows, and then follows them." The page admits
the collision for updates.
Cause: crates/sql/src/catalog/renewal.rs, `sending`, chooses `Updates` even if a unique index has a column whose values change.
Right outcome: no change that is sent takes a value which another row still has.
The control's new values are all above the old ones.
"""

from _slots import drain, make_slot
from defaults import cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):
    site = sites["A"]
    a = connect(site)

    def collides(name, factor):
        sql(a, f"CREATE TABLE {name} (id integer PRIMARY KEY, rank integer UNIQUE); CREATE PUBLICATION {name} FOR TABLE {name}")
        make_slot(site, name)
        sql(a, f"INSERT INTO {name} VALUES (1, 1), (2, 2)")
        sql(a, f"ALTER TABLE {name} ALTER rank TYPE bigint USING rank * {factor}")
        sql(a, f"INSERT INTO {name} VALUES (3, 99)")
        changes, error = drain(site, name, name, until=lambda change: change[2][0] == "3")
        if error:
            not_staged(f"the consumer got {error}")
        copy = {}
        for kind, _, values in changes:
            copy = {key: rank for key, rank in copy.items() if kind != "T" and key != values[0]}
            if kind in "IU":
                if values[1] in copy.values():
                    return True
                copy[values[0]] = values[1]
        return False

    if collides("control", 10):
        not_staged("the control collided")
    has_collided = collides("berths", 2)
verdict(has_collided, f"a copy with the same unique index would {'refuse' if has_collided else 'take'} the changes")
