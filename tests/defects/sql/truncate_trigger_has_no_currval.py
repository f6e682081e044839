"""What a TRUNCATE trigger draws from a sequence is unknown to its session: `currval` fails inside the trigger, and afterwards
silently gives an older value.

Class: wrong.
Promise: docs/triggers.md, triggers "mean what they do in PostgreSQL 15", and one "fires for ... `TRUNCATE`". "What it reads
and writes is its statement's own."
Cause: `Engine::run_compiled` (crates/sql/src/engine.rs) runs those triggers with `Caller::default()`, which has none of the
session's `draws`.
Right outcome: on PostgreSQL 15 `currval` is the id of the audit row that the trigger has just written. `0A000` is right too.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def after(statement):
    answer = attempt(connection, statement)
    return answer, attempt(connection, "SELECT what FROM audit WHERE id = currval('audit_id_seq')")


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    sql(connection, "CREATE TABLE bookings (id int PRIMARY KEY); CREATE TABLE audit (id serial PRIMARY KEY, what text)")
    sql(
        connection,
        "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit (what) VALUES (TG_OP); RETURN NULL; END $$",
    )
    sql(connection, "CREATE TRIGGER note AFTER DELETE OR TRUNCATE ON bookings EXECUTE FUNCTION note()")
    control = after("DELETE FROM bookings")
    if control[1] != [("DELETE",)]:
        not_staged(f"after DELETE: {control}")
    answer, named = after("TRUNCATE bookings")
    verdict(
        answer != "0A000" and named not in ([("TRUNCATE",)], "0A000"),
        f"TRUNCATE gave {answer}, and currval then names the audit row {named}",
    )
