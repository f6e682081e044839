"""A change of one column's type computes another, generated column again and checks none of its constraints, which leaves rows
that break a valid CHECK and a valid foreign key.

Class: wrong. It takes a generated column whose function has been replaced, which the manual allows.
Promise: docs/migrations.md, "A constraint is made only if it holds at every owner, and then no site commits a row that breaks
it", and of a rewrite, "Constraints are checked after each column's change."
Cause: `rewrite` (crates/sql/src/ddl/rewrite.rs) copies the rows with `checks` and `foreign_keys` emptied, and recomputes every
generated column. `set_type` (ddl/column.rs) afterwards proves only the constraints on the retyped column, and `add` and
`drop_stored_key` prove none.
Right outcome: PostgreSQL 15 keeps the stored values, so both constraints still hold. Recomputing and failing with `23514` or
`23503` is right too.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

FUNCTION = "CREATE OR REPLACE FUNCTION {}_class(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * {}'"


def run(name, factor):
    sql(connection, FUNCTION.format(name, 2))
    sql(
        connection,
        f"""CREATE TABLE {name} (id int PRIMARY KEY, teu int, reference int,
        class int GENERATED ALWAYS AS ({name}_class(teu)) STORED CHECK (class < 10) REFERENCES classes)""",
    )
    sql(connection, f"INSERT INTO {name} (id, teu, reference) VALUES (1, 1, 7), (2, 2, 8)")
    attempt(connection, FUNCTION.format(name, factor))
    answer = attempt(connection, f"ALTER TABLE {name} ALTER reference TYPE text")
    rows = sql(connection, f"SELECT id, class FROM {name} ORDER BY id")
    return answer, [row for row in rows if row[1] not in (2, 4)]


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    sql(connection, "CREATE TABLE classes (id int PRIMARY KEY); INSERT INTO classes VALUES (2), (4)")
    control = run("control", 2)
    if control != (-1, []):
        not_staged(f"with the same function: {control}")
    answer, broken = run("bookings", 100)
    verdict(bool(broken), f"ALTER TABLE gave {answer}, and these rows break CHECK (class < 10) and have no parent: {broken}")
