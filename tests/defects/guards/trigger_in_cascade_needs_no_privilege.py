"""A BEFORE trigger that a cascade fires may use every table, while `current_user` says that it runs as the session's role. So a
role is shown a salary that it may not read.

Class: promise. PostgreSQL 15 runs such a trigger as the table's owner, and `current_user` says so. The manual promises the
session's rights. This is neither.
Promise: docs/triggers.md: a trigger "runs with the session's rights, unless its function is `SECURITY DEFINER`".
Cause: `run_inner_into` (crates/sql/src/run/mod.rs) gives the cascade's machine no `grantee`, since a foreign key needs no
privilege, and leaves `is_in_definer` off. Its BEFORE triggers run on that machine.
Right outcome: 42501, or else the administrator as `current_user`, as in PostgreSQL.
The control deletes from the trigger's own table, and gets 42501.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """CREATE TABLE payroll (salary integer); INSERT INTO payroll VALUES (987654);
CREATE TABLE voyages (id integer PRIMARY KEY); INSERT INTO voyages VALUES (1);
CREATE TABLE calls (id integer PRIMARY KEY REFERENCES voyages ON DELETE CASCADE); INSERT INTO calls VALUES (1);
CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '% reads %', current_user, (SELECT salary FROM payroll); RETURN OLD; END $$;
CREATE TRIGGER tell BEFORE DELETE ON calls FOR EACH ROW EXECUTE FUNCTION tell();
CREATE USER till PASSWORD 'a long secret';
GRANT DELETE ON voyages, calls TO till"""

with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    sql(connect(sites["A"]), SCHEMA)
    till = connect(sites["A"], user="till", password="a long secret")
    control = attempt(till, "DELETE FROM calls")
    if control != "42501":
        not_staged(f"the control gave {control}")
    answer = attempt(till, "DELETE FROM voyages")
    verdict(
        any("till reads 987654" in notice for notice in till.notices),
        f"the cascade gave {answer}, with the notices {till.notices}",
    )
