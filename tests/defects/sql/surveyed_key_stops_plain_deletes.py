"""The survey of an older foreign key must find just the references that there are, and leave other parents free to go.

Class: promise
Promise: P83, and docs/tables.md: a DELETE needs a copy only of the children "that may refer to it".
Right outcome: B's child protects A's parents, and B deletes its own. Where B refers only to itself, A does too. A restore lists no crossings here,
so each key is stored as an earlier release stored it.
"""

from _limits import becomes, patiently
from defaults import attempt, cluster, connect, sql, verdict

with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n") as (_, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    options = "WITH (tidemark.owner_column = 'port', tidemark.accepts_ids = true)"
    for name, parent in {"near": 2, "far": 1}.items():
        sql(a, f"CREATE TABLE {name} (id serial PRIMARY KEY, port text NOT NULL) {options}; INSERT INTO {name} VALUES (1, 'A')")
        sql(a, f"CREATE TABLE {name}_calls (port text PRIMARY KEY, parent int) WITH (tidemark.owner_column = port)")
        patiently(sites["B"], f"INSERT INTO {name} VALUES (2, 'B'), (3, 'B'); INSERT INTO {name}_calls VALUES ('B', {parent})")
    keys = "; ".join(f"ALTER TABLE {it}_calls ADD FOREIGN KEY (parent) REFERENCES {it}" for it in ("near", "far"))
    sql(a, f"SET LOCAL tidemark.restoring = on; SET LOCAL tidemark.trust_existing_rows = on; {keys}")
    crossings = "SELECT count(*) FROM tidemark.schema_state WHERE kind = 'crossing'"
    becomes(lambda: attempt(a, crossings) == attempt(b, crossings) == [(1,)], 120)
    deletes = [(a, "near", 1), (a, "far", 1), (b, "far", 3), (b, "near", 2)]
    seen = [attempt(a, crossings), *(attempt(site, f"DELETE FROM {name} WHERE id = {key}") for site, name, key in deletes)]
verdict(seen != [[(1,)], 1, "55T03", 1, "23503"], f"the crossings and the answers: {seen}")
