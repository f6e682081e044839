"""A DO block that names a table, and then calls two procedures that each add a column to it, gets `0A000` at the second call.

Class: promise. It worked at d35c3701, as in PostgreSQL 15. Neither procedure has been replaced, and the block does not use the table
again. A call of a function that only raises a notice is refused in the same way, and so is `setval` after a called TRUNCATE.
Promise: docs/triggers.md: DDL works in the functions that a DO calls. A block "can get `0A000` if it goes on to use a table that such
a function has changed or truncated", and this one does not.
Cause: `notice_schema_changes` (crates/sql/src/run/dynamic.rs) marks the whole plan as outdated if any of its dependencies has changed.
Each call (crates/sql/src/run/routine.rs) and each use of a sequence (run/intrinsic.rs) now asks `require_current`, whether or not
that function or sequence is what has changed.
Right outcome: each block succeeds.
The control makes the same calls, and does not name the table.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """
CREATE TABLE berths (id int PRIMARY KEY);
INSERT INTO berths VALUES (1);
CREATE SEQUENCE ids;
CREATE PROCEDURE add_column(name text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('ALTER TABLE berths ADD %I int', name); END $$;
CREATE PROCEDURE empty() LANGUAGE plpgsql AS $$ BEGIN TRUNCATE berths; END $$"""
STEPS = ["CALL add_column('depth'); CALL add_column('length')", "CALL empty(); PERFORM setval('ids', 1)"]


def migrate(condition, steps):
    sql(connection, "BEGIN")
    answer = attempt(connection, f"DO $$ BEGIN IF {condition} THEN {steps}; END IF; END $$")
    sql(connection, "ROLLBACK")
    return answer if isinstance(answer, str) else "done"


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    sql(connection, SCHEMA)
    if (control := [migrate("true", steps) for steps in STEPS]) != ["done", "done"]:
        not_staged(f"the control got {control}")
    seen = [migrate("EXISTS (SELECT 1 FROM berths)", steps) for steps in STEPS]
    verdict(seen != control, f"behind a look at the table, the two blocks got {seen}")
