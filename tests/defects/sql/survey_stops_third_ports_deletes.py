"""After the survey of an older foreign key, a port that no child refers to can delete none of its own parents, for good.

Class: promise
Promise: docs/tables.md: a DELETE needs a copy only of the children "that may refer to it".
Cause: B holds no copy of its child's parent, and so names every owner that it lacks, C too.
Right outcome: C deletes its parent, and A cannot. Under `tidemark.restoring`, the key is stored as an earlier release stored it.
"""

from _limits import becomes, patiently
from defaults import attempt, cluster, connect, sql, verdict

with cluster("[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 5, C = 5 }\nB = { C = 5 }\n") as (_, sites):
    a, c = connect(sites["A"]), connect(sites["C"])
    sql(a, "CREATE TABLE ships (id serial PRIMARY KEY, port text NOT NULL) WITH (tidemark.owner_column = 'port')")
    (
        sql(a, "CREATE TABLE calls (port text PRIMARY KEY, ship int) WITH (tidemark.owner_column = port)"),
        sql(a, "INSERT INTO ships (port) VALUES ('A')"),
    )
    patiently(sites["B"], "INSERT INTO calls VALUES ('B', 1)"), patiently(sites["C"], "INSERT INTO ships (port) VALUES ('C')")
    settings = "SET LOCAL tidemark.restoring = on; SET LOCAL tidemark.trust_existing_rows = on"
    sql(a, f"{settings}; ALTER TABLE calls ADD FOREIGN KEY (ship) REFERENCES ships")
    crossings = "SELECT text FROM tidemark.schema_state WHERE kind = 'crossing'"
    becomes(lambda: ("A B",) in list(attempt(c, crossings) or []), 120)
    seen = [
        attempt(c, crossings),
        attempt(c, "DELETE FROM ships WHERE port = 'C'"),
        attempt(a, "DELETE FROM ships WHERE port = 'A'"),
    ]
verdict(seen != [[("A B",)], 1, "55T03"], f"the crossings and the answers at C and A: {seen}")
