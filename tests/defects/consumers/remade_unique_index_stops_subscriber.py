"""A migration that drops a unique constraint and adds it again sends its updates in an order that stops a subscriber with that index.

No two rows ever share a value, so a PostgreSQL publisher's updates would be taken.

Class: promise
Promise: docs/replication.md: "A unique value is freed before it is taken", and a rewrite that "changes unique values, or its transaction
does" is a delete of each row and then an insert of each.
Cause: crates/sql/src/indexing.rs notes a handover only in the check of an index that has the giver's deleted entry
(`note_unique_entry` in crates/core/src/run/access.rs). A dropped index is not checked, and a new one has no older entries.
crates/sql/src/ddl/rewrite.rs likewise asks only for the indexes that the table has during the rewrite.
Right outcome: no change that is sent takes a value which another row still has.
The controls leave the constraint alone.
"""

from _slots import drain, make_slot
from defaults import cluster, connect, not_staged, sql, verdict

HAND = "UPDATE {0} SET rank = 100 WHERE id = 2; UPDATE {0} SET rank = 2 WHERE id = 1"
REWRITE = "ALTER TABLE {0} ALTER rank TYPE numeric USING rank + 1"
DROP, ADD = "ALTER TABLE {0} DROP CONSTRAINT {0}_rank", "ALTER TABLE {0} ADD CONSTRAINT {0}_rank UNIQUE (rank)"
CASES = {"between": [DROP, HAND, ADD], "afterwards": [DROP, ADD, HAND], "rewritten": [DROP, REWRITE, ADD]}
SWAP, RETYPE = "UPDATE {0} SET rank = 3 - rank", "ALTER TABLE {0} ALTER rank TYPE numeric"
CASES |= {"swapped": [DROP, SWAP, ADD], "then_retyped": [DROP, HAND, ADD, RETYPE], "retyped": [DROP, HAND, RETYPE, ADD]}

with cluster("[sites]\nA = 1\n") as (folder, sites):
    site = sites["A"]
    a = connect(site)

    def collides(name, steps):
        sql(a, f"CREATE TABLE {name} (id integer PRIMARY KEY, rank integer CONSTRAINT {name}_rank UNIQUE)")
        sql(a, f"CREATE PUBLICATION {name} FOR TABLE {name}")
        sql(a, f"INSERT INTO {name} VALUES (1, 1), (2, 2)")
        make_slot(site, name)
        sql(a, "; ".join(steps).format(name))
        sql(a, f"INSERT INTO {name} VALUES (-1, -1)")
        changes, error = drain(site, name, name, until=lambda change: change[2][:1] == ("-1",))
        if error:
            not_staged(f"the consumer got {error}")
        copy = {"1": "1", "2": "2"}
        for kind, _, values in changes:
            copy = {key: rank for key, rank in copy.items() if kind != "T" and key != values[0]}
            if kind in "IU":
                if values[1] in copy.values():
                    return True
                copy[values[0]] = values[1]
        return False

    if collides("control", [HAND]) or collides("control_rewritten", [REWRITE]):
        not_staged("a control collided")
    stopped = [name for name, steps in CASES.items() if collides(f"berths_{name}", steps)]
verdict(bool(stopped), f"a copy with the same unique index would refuse the changes of {stopped}")
