"""A foreign key that an earlier release imported lets a parent be deleted under another port's child.

Class: wrong
Promise: P83, "A foreign key holds at every position, across owners too".
Cause: that release stored only the crossings that the copies allow, and a DELETE looks for children only among those.
Right outcome: the DELETE is refused. Under `tidemark.restoring`, the key is stored as that release stored it. The control's is added on trust.
"""

from _limits import patiently
from defaults import attempt, cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n") as (_, sites):
    a = connect(sites["A"])

    def deletion(parent, child, restoring):
        sql(a, f"CREATE TABLE {parent} (id int PRIMARY KEY); INSERT INTO {parent} VALUES (1)")
        sql(a, f"CREATE TABLE {child} (port text, id int, parent int, PRIMARY KEY (port, id))")
        patiently(sites["B"], f"INSERT INTO {child} VALUES ('B', 1, 1)")
        settings = f"SET LOCAL tidemark.restoring = {restoring}; SET LOCAL tidemark.trust_existing_rows = on"
        sql(a, f"{settings}; ALTER TABLE {child} ADD FOREIGN KEY (parent) REFERENCES {parent}")
        return attempt(a, f"DELETE FROM {parent}")

    if (control := deletion("ships", "calls", "off")) != "55T03":
        not_staged(f"the control gave {control}")
    answer = deletion("customers", "bookings", "on")
verdict(answer not in ("23503", "55T03"), f"the DELETE gave {answer}")
