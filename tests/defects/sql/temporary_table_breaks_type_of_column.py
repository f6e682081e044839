"""A function with `SET search_path` that declares `rates.rate%TYPE` now gets 42601 in a session that has a temporary `rates`.

Class: promise. It worked while such a function did not see temporary tables. The error says "invalid type name", and a handler takes it.
Promise: "A statement that succeeds has PG's rows and effects. The rest gets `0A000` and a hint", which covers temporary tables.
Cause: `type_of_column` refuses a temporary table, and `kind` (crates/sql/src/compile/step/block.rs) turns any error of it into 42601.
Right outcome: 20, as in PostgreSQL 15.
The control is the same call before the table is made.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """CREATE TABLE rates (id int PRIMARY KEY, rate int);
CREATE FUNCTION doubled(given int) RETURNS int LANGUAGE plpgsql SET search_path = public AS $$
DECLARE rate rates.rate%TYPE := given; BEGIN RETURN 2 * rate; END $$"""

with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    sql(connection, SCHEMA)
    if (control := attempt(connection, "SELECT doubled(10)")) != [(20,)]:
        not_staged(f"the control gave {control}")
    sql(connection, "CREATE TEMP TABLE rates AS SELECT * FROM rates")
    seen = attempt(connection, "SELECT doubled(10)")
    verdict(seen != control, f"beside a temporary table of that name, the function gave {seen}")
