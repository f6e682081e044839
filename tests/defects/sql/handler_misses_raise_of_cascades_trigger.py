"""WHEN OTHERS does not take a `RAISE insufficient_privilege` of a trigger that a cascade has fired.

Class: promise. It takes the same RAISE if the trigger's own table is written.
Promise: docs/triggers.md: "`WHEN OTHERS` lets through what is no verdict on your data, unless your own `RAISE` gave it".
Cause: a foreign key's action runs on a machine of its own (`run_inner_into`, crates/sql/src/run/mod.rs), whose `raised` is not passed back.
Right outcome: the handler takes it, as in PostgreSQL.
The control deletes from the child.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """CREATE TABLE voyages (id int PRIMARY KEY); CREATE TABLE calls (voyage int REFERENCES voyages ON DELETE CASCADE);
INSERT INTO voyages VALUES (1); INSERT INTO calls VALUES (1);
CREATE FUNCTION forbid() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE insufficient_privilege; END $$;
CREATE TRIGGER forbid BEFORE DELETE ON calls FOR EACH ROW EXECUTE FUNCTION forbid()"""
BLOCK = "DO $$ BEGIN DELETE FROM {}; EXCEPTION WHEN OTHERS THEN NULL; END $$"

with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    sql(connection, SCHEMA)
    if isinstance(control := attempt(connection, BLOCK.format("calls")), str):
        not_staged(f"the control gave {control}")
    seen = attempt(connection, BLOCK.format("voyages"))
    verdict(seen != control, f"the block gave {seen}")
