"""`FOR ... IN EXECUTE` runs its query to the end before the first turn, so a loop that exits at once commits the writes of all
its rows.

Class: wrong. A hundred voyages are booked where PostgreSQL books one. The same loop without EXECUTE is right.
Promise: docs/triggers.md, "`EXECUTE` and procedures mean what they do in PostgreSQL 15 ... works in `FOR`".
Cause: `repeat` (crates/sql/src/run/routine.rs, `Head::Executed`) calls `executed_rows(dynamic, ALL)`. It has neither the lazy
`Head::Cursor` of a plain loop, nor its rule that an error in a row which is never fetched does not count.
Right outcome: on PostgreSQL 15 both loops book one voyage. `0A000` with no effect is right too.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

QUERY = "SELECT book(n) FROM generate_series(1, 100) n"


def loop(source):
    sql(connection, "DELETE FROM bookings")
    answer = attempt(connection, f"DO $$ DECLARE r record; BEGIN FOR r IN {source} LOOP EXIT; END LOOP; END $$")
    return answer, sql(connection, "SELECT count(*) FROM bookings")[0][0]


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    sql(connection, "CREATE TABLE bookings (voyage int PRIMARY KEY)")
    sql(
        connection,
        "CREATE FUNCTION book(int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN INSERT INTO bookings VALUES ($1); RETURN $1; END $$",
    )
    control = loop(QUERY)
    if control != (-1, 1):
        not_staged(f"without EXECUTE: {control}")
    seen = loop(f"EXECUTE '{QUERY}'")
    verdict(seen not in ((-1, 1), ("0A000", 0)), f"the block gave {seen[0]}, and made {seen[1]} bookings")
