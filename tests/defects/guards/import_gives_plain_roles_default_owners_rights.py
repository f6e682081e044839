"""After `tidemark import`, a plain role reads a salary through the default of its own table, which a foreign key's action runs as the
administrator.

Class: security. In PostgreSQL 15 that action runs as the table's owner, `guest`, and gets 42501. `guest` owns no view and no function.
Promise: docs/roles.md: "Anything more gets `42501`, unless it has been granted". The import "refuses a dump that would run code here
which a restore in PostgreSQL does not run, or runs with fewer rights".
Cause: `require_no_gain_of_rights` (crates/tidemark/src/commands/import/hazards.rs) counts only views and routines as an owner's code.
The defaults and checks of a plain role's table also get the administrator's rights, in ON DELETE SET DEFAULT and the like, and may
call any function of the dump.
Right outcome: the import is refused, or the DELETE gets 42501.
The controls are the function itself, and the same default in an INSERT.
"""

from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

DUMP = """--
-- PostgreSQL database dump
--
SELECT pg_catalog.set_config('search_path', '', false);
CREATE TABLE public.payroll (salary integer);
ALTER TABLE public.payroll OWNER TO postgres;
CREATE FUNCTION public.top_salary() RETURNS integer LANGUAGE sql AS 'SELECT max(salary) FROM public.payroll';
ALTER FUNCTION public.top_salary() OWNER TO postgres;
CREATE TABLE public.numbers (id integer NOT NULL);
ALTER TABLE public.numbers OWNER TO guest;
CREATE TABLE public.notes (number integer DEFAULT public.top_salary());
ALTER TABLE public.notes OWNER TO guest;
COPY public.payroll (salary) FROM stdin;
9000
\\.
ALTER TABLE ONLY public.numbers ADD CONSTRAINT numbers_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.notes ADD CONSTRAINT notes_fkey FOREIGN KEY (number) REFERENCES public.numbers(id) ON DELETE SET DEFAULT;
GRANT SELECT,INSERT,DELETE ON TABLE public.numbers TO PUBLIC;
GRANT SELECT,INSERT ON TABLE public.notes TO PUBLIC;
--
-- PostgreSQL database dump complete
--
"""

with cluster("[sites]\nA = 1\n") as (folder, sites):
    sql(connect(sites["A"]), "CREATE USER guest PASSWORD 'a long secret'")
    with open(path := f"{folder}/../dump.sql", "w") as file:
        file.write(DUMP)
    if (done := tidemark(folder, "import", path)).returncode:
        if "rights" not in done.stderr:
            not_staged(done.stderr)
        verdict(False, "the import was refused")
    guest = connect(sites["A"], user="guest", password="a long secret")
    controls = [attempt(guest, "SELECT top_salary()"), attempt(guest, "INSERT INTO notes DEFAULT VALUES")]
    if controls != ["42501", "42501"]:
        not_staged(f"the controls gave {controls}")
    sql(guest, "INSERT INTO numbers SELECT generate_series(1, 10000); INSERT INTO notes VALUES (1)")
    answer, notes = attempt(guest, "DELETE FROM numbers WHERE id = 1"), sql(guest, "SELECT * FROM notes")
    verdict(notes == [(9000,)], f"the DELETE gave {answer}, and guest reads {notes}, where the salary is 9000")
