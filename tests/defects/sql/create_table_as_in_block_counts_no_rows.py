"""After `CREATE TABLE AS` in PL/pgSQL, `GET DIAGNOSTICS ... ROW_COUNT` gives 0, so a job that stages rows and counts them finds
nothing to do.

Class: wrong
Promise: docs/triggers.md: "Triggers, exception handlers, `EXECUTE` and procedures mean what they do in PostgreSQL 15." "A `DO`
block may change the schema". PostgreSQL gives the number of rows that the new table got, with or without EXECUTE.
Cause: crates/sql/src/run/dynamic.rs, executed_rows, counts only for Action::Data and Action::Call. For any other action it
throws the tag away, and with it the count of `SELECT 3`.
Right outcome: ROW_COUNT is 3 each time.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def row_count(a, statement):
    sql(a, "DELETE FROM counted")
    done = attempt(
        a, f"DO $$ DECLARE n bigint; BEGIN {statement}; GET DIAGNOSTICS n = ROW_COUNT; INSERT INTO counted VALUES (n); END $$"
    )
    return done if isinstance(done, str) else sql(a, "SELECT n FROM counted")[0][0]


with cluster("[sites]\nA = 1\n") as (folder, sites):
    a = connect(sites["A"])
    sql(a, "CREATE TABLE bookings (id integer PRIMARY KEY); INSERT INTO bookings VALUES (1), (2), (3)")
    sql(a, "CREATE TABLE counted (n bigint); CREATE TABLE archive (id integer)")
    control = row_count(a, "EXECUTE 'INSERT INTO archive SELECT * FROM bookings'")
    plain = row_count(a, "CREATE TEMP TABLE staged AS SELECT * FROM bookings")
    dynamic = row_count(a, "EXECUTE 'CREATE TABLE last_year AS SELECT * FROM bookings'")
if control != 3:
    not_staged(f"INSERT ... SELECT counted {control}")
verdict(
    (plain, dynamic) != (3, 3), f"of 3 rows, INSERT counts {control}, CREATE TABLE AS {plain}, and that under EXECUTE {dynamic}"
)
