"""In a function that has an EXECUTE anywhere, the body of a FOR loop overwrites the variables of the loop's query, so rows from
the eleventh on are silently wrong.

Class: wrong. It takes a loop whose query calls a function of a user's, or a sequence. With a smaller body the statement panics
instead (`XX000`).
Promise: docs/triggers.md, "Triggers, exception handlers, `EXECUTE` and procedures mean what they do in PostgreSQL 15."
Cause: `follow_cursor` (crates/sql/src/run/cursor.rs) runs the query in a copy of the frame, just above the loop's. In such a
function each step is compiled late, and `late_step` (run/dynamic.rs) has `in_plan` resize the slots to the end of the step's
own frame. So the step's slots lie on the query's, or cut them off.
Right outcome: on PostgreSQL 15 all three functions charge each booking its fare and the fee of 3. `0A000` with no effect is
right too.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

WANTED = [(n, 10 * n + 3) for n in range(1, 31)]
WIDE = "a int, b int, c int, d int, e int, f int, g int, h int, i int, j int"


def charge(name, first_step, more_columns):
    sql(connection, f"CREATE TABLE {name} (id int, amount int{more_columns})")
    sql(
        connection,
        f"""CREATE FUNCTION charge_{name}(fee int) RETURNS void LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
        {first_step};
        FOR r IN SELECT id, fare(teu) + fee AS amount FROM bookings LOOP INSERT INTO {name} (id, amount) VALUES (r.id, r.amount); END LOOP; END $$""",
    )
    answer = attempt(connection, f"SELECT charge_{name}(3)")
    rows = sql(connection, f"SELECT id, amount FROM {name} ORDER BY id")
    if rows == WANTED or (answer, rows) == ("0A000", []):
        return "right"
    return (
        answer
        if isinstance(answer, str)
        else f"{len(set(WANTED) - set(rows))} of 30 wrong, such as {[row for row in rows if row not in WANTED][:2]}"
    )


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    sql(
        connection,
        "CREATE TABLE bookings (id int PRIMARY KEY, teu int); INSERT INTO bookings SELECT n, n FROM generate_series(1, 30) n",
    )
    sql(connection, "CREATE FUNCTION fare(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 10'")
    control = charge("control", "PERFORM 1", f", {WIDE}")
    if control != "right":
        not_staged(f"without EXECUTE: {control}")
    seen = charge("wide", "EXECUTE 'SELECT 1'", f", {WIDE}"), charge("narrow", "EXECUTE 'SELECT 1'", "")
    verdict(seen != ("right", "right"), f"into a table of 12 columns: {seen[0]}; into one of 2: {seen[1]}")
