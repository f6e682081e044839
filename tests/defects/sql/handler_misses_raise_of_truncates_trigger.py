"""WHEN OTHERS does not take a `RAISE insufficient_privilege` of a trigger on TRUNCATE.

Class: promise. It takes the same RAISE from a trigger on DELETE.
Promise: docs/triggers.md: "`WHEN OTHERS` lets through what is no verdict on your data, unless your own `RAISE` gave it".
Cause: `fire_on_truncation` (crates/sql/src/ddl/trigger.rs) runs those triggers on a machine of their own. Only
`run_inner_into` (crates/sql/src/run/mod.rs), which a cascade uses, passes `raised` back.
Right outcome: the handler takes it, as in PostgreSQL.
The control deletes the rows.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """CREATE TABLE calls (id int PRIMARY KEY);
CREATE FUNCTION forbid() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE insufficient_privilege; END $$;
CREATE TRIGGER forbid BEFORE DELETE OR TRUNCATE ON calls EXECUTE FUNCTION forbid()"""
BLOCK = "DO $$ BEGIN {} calls; EXCEPTION WHEN OTHERS THEN NULL; END $$"

with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    sql(connection, SCHEMA)
    if isinstance(control := attempt(connection, BLOCK.format("DELETE FROM")), str):
        not_staged(f"the control gave {control}")
    seen = attempt(connection, BLOCK.format("TRUNCATE"))
    verdict(seen != control, f"the block gave {seen}")
