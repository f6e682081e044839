"""If the schemas of a database are imported one by one, a plain role still reads a salary through the default of its own table, which a
foreign key's action runs as the administrator.

Class: security. In PostgreSQL 15 that action runs as the table's owner, `guest`.
Promise: docs/roles.md: "Anything more gets `42501`, unless it has been granted". The import "refuses a dump that would run code here
which a restore in PostgreSQL does not run, or runs with fewer rights".
Cause: `require_no_gain_of_rights` (crates/tidemark/src/commands/import/hazards.rs) takes tables for code only if the same dump has a
function. A default may as well call one that the cluster has already.
Right outcome: the second import is refused, or the DELETE gets 42501.
The control is the same default in an INSERT.
"""

from pathlib import Path

from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

FIRST = """CREATE SCHEMA staff;
CREATE TABLE staff.payroll (salary integer);
ALTER TABLE staff.payroll OWNER TO postgres;
CREATE FUNCTION staff.top_salary() RETURNS integer LANGUAGE sql AS 'SELECT max(salary) FROM staff.payroll';
ALTER FUNCTION staff.top_salary() OWNER TO postgres;
COPY staff.payroll (salary) FROM stdin;
9000
\\.
GRANT USAGE ON SCHEMA staff TO PUBLIC;
"""
SECOND = """CREATE TABLE public.numbers (id integer NOT NULL);
ALTER TABLE public.numbers OWNER TO guest;
CREATE TABLE public.notes (number integer DEFAULT staff.top_salary());
ALTER TABLE public.notes OWNER TO guest;
ALTER TABLE ONLY public.numbers ADD CONSTRAINT numbers_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.notes ADD CONSTRAINT notes_fkey FOREIGN KEY (number) REFERENCES public.numbers(id) ON DELETE SET DEFAULT;
GRANT SELECT,INSERT,DELETE ON TABLE public.numbers TO PUBLIC;
GRANT SELECT,INSERT ON TABLE public.notes TO PUBLIC;
"""


def imported(name, dump):
    (path := Path(folder).with_name(name)).write_text(dump)
    return tidemark(folder, "import", path)


with cluster("[sites]\nA = 1\n") as (folder, sites):
    sql(connect(sites["A"]), "CREATE USER guest PASSWORD 'a long secret'")
    if (done := imported("staff.sql", FIRST)).returncode:
        not_staged(done.stdout + done.stderr)
    if (done := imported("public.sql", SECOND)).returncode:
        if "rights" not in done.stderr:
            not_staged(done.stderr)
        verdict(False, "the import was refused")
    guest = connect(sites["A"], user="guest", password="a long secret")
    if (control := attempt(guest, "INSERT INTO notes DEFAULT VALUES")) != "42501":
        not_staged(f"the control gave {control}")
    sql(guest, "INSERT INTO numbers SELECT generate_series(1, 10000); INSERT INTO notes VALUES (1)")
    answer, notes = attempt(guest, "DELETE FROM numbers WHERE id = 1"), sql(guest, "SELECT * FROM notes")
    verdict(notes == [(9000,)], f"the DELETE gave {answer}, and guest reads {notes}, where the salary is 9000")
