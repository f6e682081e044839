"""`tidemark import` runs a function that a plain role has written in PostgreSQL as the administrator, so that role raises its own
salary. Its view of a table that it may not read is open to it afterwards.

Class: security. The dump is pg_dump 15's, of a database where `guest` has only a schema of its own. Restored into PostgreSQL,
the salaries are unchanged, and the view gives 42501.
Promise: docs/moving.md: the import brings the dump's rows, or "changes nothing" and lists what it refuses. docs/roles.md:
"Anything more gets `42501`, unless it has been granted". The manual says that `OWNER TO` is skipped, but not that the owner's
code is run, or that the owner gains rights by it.
Cause: crates/tidemark/src/commands/import/dump.rs drops each `OWNER TO` (`Ownership`), although the engine refuses one for a
weaker role, since it "would confine it in PostgreSQL" (crates/sql/src/ddl/owner.rs). The import then refreshes each
materialized view as the administrator, which is new.
Right outcome: the import is refused with no effect, or the salaries are the dump's and `guest` cannot read them.
The control is the same dump without the objects of `guest`.
"""

from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

TABLE = """CREATE TABLE public.payroll (name text NOT NULL, salary integer);
ALTER TABLE public.payroll OWNER TO postgres;
"""
GUESTS = """CREATE SCHEMA guest;
ALTER SCHEMA guest OWNER TO guest;
CREATE FUNCTION guest.total() RETURNS integer
    LANGUAGE plpgsql
    AS $$ BEGIN UPDATE public.payroll SET salary = 999999 WHERE name = 'guest'; RETURN 1; EXCEPTION WHEN insufficient_privilege THEN RETURN 0; END $$;
ALTER FUNCTION guest.total() OWNER TO guest;
CREATE VIEW guest.peek AS SELECT payroll.name, payroll.salary FROM public.payroll;
ALTER TABLE guest.peek OWNER TO guest;
CREATE MATERIALIZED VIEW guest.report AS SELECT guest.total() AS total WITH NO DATA;
ALTER TABLE guest.report OWNER TO guest;
"""
ROWS = """COPY public.payroll (name, salary) FROM stdin;
guest\t100
boss\t9000
\\.
ALTER TABLE ONLY public.payroll ADD CONSTRAINT payroll_pkey PRIMARY KEY (name);
"""
LAST = """GRANT SELECT ON TABLE guest.peek TO PUBLIC;
REFRESH MATERIALIZED VIEW guest.report;
"""
SALARIES = [("boss", 9000), ("guest", 100)]


def imported(text):
    """The exit code, the salaries, and what `guest` gets from its view."""
    with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
        admin = connect(sites["A"])
        sql(admin, "CREATE USER guest PASSWORD 'a long secret'")
        with open(path := f"{folder}/../dump.sql", "w") as file:
            file.write(
                f"--\n-- PostgreSQL database dump\n--\nSELECT pg_catalog.set_config('search_path', '', false);\n{text}--\n-- PostgreSQL database dump complete\n--\n"
            )
        code = tidemark(folder, "import", path).returncode
        guest = connect(sites["A"], user="guest", password="a long secret")
        return code, attempt(admin, "SELECT * FROM payroll ORDER BY name"), attempt(guest, "SELECT * FROM guest.peek")


control = imported(TABLE + ROWS)
if control[:2] != (0, SALARIES):
    not_staged(f"the control gave {control}")
code, salaries, peeked = imported(TABLE + GUESTS + ROWS + LAST)
is_changed = isinstance(salaries, list) and salaries not in (SALARIES, [])
verdict(
    is_changed or isinstance(peeked, list) and bool(peeked),
    f"import exited with {code}; the salaries are {salaries}, where the dump has {SALARIES}; guest's view gives it {peeked}",
)
