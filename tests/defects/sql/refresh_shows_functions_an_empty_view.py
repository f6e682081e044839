"""During REFRESH MATERIALIZED VIEW, a STABLE function that reads the view finds it empty, so a view that carries values forward
loses them.

Class: wrong.
Promise: docs/reports.md, "These mean what they do in PostgreSQL 15". docs/sql.md, "A statement, its subqueries and its
`STABLE` functions see the rows as they were when the statement began."
Cause: `Machine::refresh` (crates/sql/src/run/derived.rs) runs its DELETE and its INSERT as two statements, with no snapshot
around both. `Compiler::refresh` refuses only a view that names itself in its own query.
Right outcome: on PostgreSQL 15 the function sees the old rows, and the peak stays 40. A refusal is right too.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

EARLIER = "CREATE OR REPLACE FUNCTION earlier(int) RETURNS int STABLE LANGUAGE sql AS '%s'"


def refresh(source):
    sql(connection, EARLIER % f"SELECT peak FROM {source} WHERE berth = $1")
    return attempt(connection, "REFRESH MATERIALIZED VIEW peaks"), sql(connection, "SELECT peak FROM peaks")


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    sql(connection, "CREATE TABLE loads (berth int PRIMARY KEY, teu int); INSERT INTO loads VALUES (1, 40)")
    sql(connection, EARLIER % "SELECT 0")
    sql(connection, "CREATE MATERIALIZED VIEW peaks AS SELECT berth, greatest(teu, earlier(berth)) AS peak FROM loads")
    sql(connection, "CREATE TABLE saved AS SELECT * FROM peaks")
    sql(connection, "UPDATE loads SET teu = 10")
    control = refresh("saved")
    if control != (-1, [(40,)]):
        not_staged(f"with a copy of the view: {control}")
    answer, rows = refresh("peaks")
    verdict(rows != [(40,)], f"REFRESH gave {answer}, and the peak of 40 is now {rows}")
