"""EXECUTE in a trigger does not know the transition tables: it fails with `42P01`, or silently reads an ordinary table of the
same name.

Class: wrong. `EXECUTE format('INSERT INTO %I SELECT * FROM new_rows', ...)` is the usual body of a generic history trigger.
Promise: docs/triggers.md, "Triggers, exception handlers, `EXECUTE` and procedures mean what they do in PostgreSQL 15."
Cause: transition tables are variables of the function (`transition_table`, crates/sql/src/compile/trigger.rs). `executed_rows`
(run/dynamic.rs) plans its text as a client's statement, with none of them.
Right outcome: on PostgreSQL 15 the history gets the inserted rows, whether or not such a table exists. `0A000` with no effect
is right too.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

COPY = "INSERT INTO history SELECT id FROM arrivals"


def insert(body, first):
    sql(connection, f"CREATE OR REPLACE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN NULL; END $$")
    sql(
        connection,
        "CREATE OR REPLACE TRIGGER keep AFTER INSERT ON bookings REFERENCING NEW TABLE AS arrivals FOR EACH STATEMENT EXECUTE FUNCTION keep()",
    )
    sql(connection, "DELETE FROM history")
    answer = attempt(connection, f"INSERT INTO bookings VALUES ({first}), ({first + 1})")
    history = [id for (id,) in sql(connection, "SELECT id FROM history ORDER BY id")]
    return (answer, history) in ((2, [first, first + 1]), ("0A000", [])), answer, history


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    sql(connection, "CREATE TABLE bookings (id int PRIMARY KEY); CREATE TABLE history (id int)")
    alone = insert(f"EXECUTE '{COPY}'", 1)
    sql(connection, "CREATE TABLE arrivals (id int PRIMARY KEY); INSERT INTO arrivals VALUES (99)")
    control = insert(COPY, 3)
    if control != (True, 2, [3, 4]):
        not_staged(f"without EXECUTE: {control}")
    beside = insert(f"EXECUTE '{COPY}'", 5)
    verdict(
        not (alone[0] and beside[0]),
        f"inserting 1 and 2 gave {alone[1:]}; beside a table of that name, inserting 5 and 6 gave {beside[1:]}",
    )
