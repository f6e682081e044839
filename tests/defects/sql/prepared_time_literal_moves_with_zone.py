"""A prepared statement's `timestamptz` literal means another moment after `SET TIME ZONE`, so the same prepared DELETE removes a
row that PostgreSQL 15 keeps.

Class: wrong
Promise: docs/sql.md: "A statement that succeeds has the rows and effects that it has in PostgreSQL 15". That reads the literal
once, at PREPARE or Parse. docs/time-zones.md lists this among its differences, but no error tells of it.
Cause: a prepared statement is kept as text, and is compiled in the zone of each execution.
Right outcome: only the sailing before midnight in UTC is deleted, or the EXECUTE gets `0A000`.
The control does not change the zone.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def left_after(zone):
    a = connect(sites["A"])
    sql(a, "DELETE FROM sailings; INSERT INTO sailings VALUES (1, '2026-12-31 12:00+00'), (2, '2027-01-01 03:00+00')")
    sql(a, "SET TIME ZONE 'UTC'")
    sql(a, "PREPARE purge AS DELETE FROM sailings WHERE leaves < '2027-01-01 00:00'")
    sql(a, f"SET TIME ZONE '{zone}'")
    return attempt(a, "EXECUTE purge"), sql(a, "SELECT id FROM sailings ORDER BY id")


with cluster("[sites]\nA = 1\n", "--memory", "128") as (folder, sites):
    sql(connect(sites["A"]), "CREATE TABLE sailings (id int PRIMARY KEY, leaves timestamptz)")
    control, seen = left_after("UTC"), left_after("America/Los_Angeles")
if control != (1, [(2,)]):
    not_staged(f"the control has {control}")
verdict(
    seen not in (control, ("0A000", [(1,), (2,)])),
    f"the DELETE gave {seen[0]} and left {seen[1]}; in the zone of its PREPARE it gave {control[0]} and left {control[1]}",
)
