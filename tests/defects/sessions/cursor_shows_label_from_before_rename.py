"""A cursor gives an enum's old labels after its own transaction has renamed them, so a fetched label can now mean another value.

Class: wrong
Promise: docs/drivers.md: where a cursor's rows would differ from PostgreSQL's, the fetch gets 0A000. docs/types.md: enums mean what they
do in PostgreSQL 15, which gives the label that the value has at the fetch.
Cause: a kept or streamed row holds its label. crates/session/src/cursors.rs, Change::shows_in, takes DDL to matter only if the query
looks_up_names, which a column of an enum does not set.
Right outcome: the fetch gives 'booked', as a query does at that point, or 0A000.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

RENAME = "ALTER TYPE stage RENAME VALUE 'booked' TO 'confirmed'; ALTER TYPE stage RENAME VALUE 'held' TO 'booked'"
DECLARE = "DECLARE rest CURSOR FOR SELECT stage FROM bookings"


def fetched(a, *steps):
    answers = [attempt(a, text) for text in ("BEGIN", *steps, "FETCH rest", "ROLLBACK")]
    return answers[-2]


with cluster("[sites]\nA = 1\n") as (_, sites):
    a = connect(sites["A"])
    sql(a, "CREATE TYPE stage AS ENUM ('held', 'booked'); CREATE TABLE bookings (id integer PRIMARY KEY, stage stage)")
    sql(a, "INSERT INTO bookings VALUES (1, 'held')")
    control, seen = fetched(a, RENAME, DECLARE), fetched(a, DECLARE, RENAME)
if control != [("booked",)]:
    not_staged(f"a cursor that was declared after the rename gave {control}")
verdict(isinstance(seen, list) and seen != control, f"the cursor gave {seen}, where the row has {control}")
