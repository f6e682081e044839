"""After a called procedure has replaced a function or a sequence, its block silently goes on with the old one.

Class: wrong. A `setval` is acknowledged and lost, so the new sequence gives 1, which may be in use.
Promise: "A statement that succeeds has PG's rows and effects. The rest gets `0A000`", and "EXECUTE, CALL and DDL under DO work".
Cause: `notice_schema_changes` (crates/sql/src/run/dynamic.rs) marks the block's plan as outdated, but only the use of a row asks
`require_current`. Calls of the plan's linked functions, `setval` and `nextval` do not.
Right outcome: 501, and the new function's 20, as in PostgreSQL 15, or 0A000.
The control has the same DDL in the block itself.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

RESET = """DROP SEQUENCE IF EXISTS ids; CREATE SEQUENCE ids;
CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 10'"""
CHANGE = "DROP SEQUENCE ids; CREATE SEQUENCE ids; CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 20'"


def migrate(change):
    """The next id, and the fee that the block has seen."""
    sql(connection, RESET)
    answer = attempt(connection, f"DO $$ BEGIN {change}; PERFORM setval('ids', 500); RAISE NOTICE '%', fee(); END $$")
    return (
        answer
        if isinstance(answer, str)
        else (sql(connection, "SELECT nextval('ids')")[0][0], connection.notices[-1].split()[-1])
    )


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    sql(connection, f"CREATE PROCEDURE change() LANGUAGE plpgsql AS $$ BEGIN {CHANGE}; END $$")
    if (control := migrate(CHANGE)) != (501, "20"):
        not_staged(f"the control gave {control}")
    seen = migrate("CALL change()")
    verdict(seen not in (control, "0A000"), f"the next id and the fee are {seen}, and should be {control}")
