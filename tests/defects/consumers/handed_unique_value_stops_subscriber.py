"""A transaction that hands a unique value from one row to another sends the taker first, which stops a subscriber with that index.

Class: promise
Promise: docs/replication.md: "At PostgreSQL, make the same tables". "It copies the rows, and then follows them." The page admits
this case. PostgreSQL sends the updates in the order in which they were made.
Cause: a feed has a transaction's updates in key order (crates/core/src/run/footprint.rs, `into_writes`), and no old values.
Right outcome: no change that is sent takes a value which another row still has.
The control hands the value to a higher key.
"""

from _slots import drain, make_slot
from defaults import cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):
    site = sites["A"]
    a = connect(site)

    def collides(name, giver, taker):
        sql(a, f"CREATE TABLE {name} (id integer PRIMARY KEY, berth text UNIQUE); CREATE PUBLICATION {name} FOR TABLE {name}")
        make_slot(site, name)
        sql(a, f"INSERT INTO {name} VALUES ({giver}, 'north'), ({taker}, 'south')")
        sql(a, f"UPDATE {name} SET berth = 'east' WHERE id = {giver}; UPDATE {name} SET berth = 'north' WHERE id = {taker}")
        changes, error = drain(site, name, name, until=lambda change: change[2][1] == "east")
        if error:
            not_staged(f"the consumer got {error}")
        copy = {}
        for kind, _, (key, berth) in changes:
            copy.pop(key, None)
            if kind != "D" and berth in copy.values():
                return True
            copy.update({} if kind == "D" else {key: berth})
        return False

    if collides("control", 1, 2):
        not_staged("the control collided")
    has_collided = collides("berths", 2, 1)
verdict(has_collided, f"a copy with the same unique index would {'refuse' if has_collided else 'take'} the changes")
