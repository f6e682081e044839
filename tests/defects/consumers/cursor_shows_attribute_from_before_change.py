"""A cursor gives a composite type's old attributes after its own transaction has renamed or added one.

Class: wrong
Promise: docs/sql.md: a statement that succeeds has the rows that it has in PostgreSQL 15, which gives the attributes as they are at
the fetch. docs/drivers.md: where a cursor's rows would differ from PostgreSQL's, the fetch gets 0A000.
Cause: crates/executor/src/program.rs, `may_rename_label`, knows only RENAME VALUE, so no other ALTER TYPE outdates a cursor.
Right outcome: the fetch gives what a query does at that point, or 0A000.
The control declares the cursor after the change.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

DECLARE = "DECLARE rest CURSOR FOR SELECT to_json(size)::text FROM boxes"
CHANGES = "ALTER TYPE size RENAME ATTRIBUTE width TO depth", "ALTER TYPE size ADD ATTRIBUTE weight integer"


def fetched(*steps):
    return [attempt(a, text) for text in ("BEGIN", *steps, "FETCH rest", "ROLLBACK")][-2]


with cluster("[sites]\nA = 1\n") as (_, sites):
    a = connect(sites["A"])
    sql(a, "CREATE TYPE size AS (width integer, height integer); CREATE TABLE boxes (id integer PRIMARY KEY, size size)")
    sql(a, "INSERT INTO boxes VALUES (1, (2, 3))")
    pairs = [(fetched(change, DECLARE), fetched(DECLARE, change)) for change in CHANGES]
if not all(isinstance(control, list) for control, _ in pairs):
    not_staged(f"a cursor that was declared after the change gave {pairs}")
verdict(any(isinstance(seen, list) and seen != control for control, seen in pairs), f"(the row, what the cursor gave): {pairs}")
