"""`import` of a `pg_dump --data-only` file fires the tables' triggers, so it overwrites the dumped values and doubles the
history, and reports success.

Class: wrong
Promise: docs/triggers.md: "Nothing fires in a restore, an import, a retirement or a rewrite of the table."
Cause: `Import::carry_out` (commands/import/mod.rs) sends plain COPYs. It keeps triggers quiet only by making those of the same
file after the rows, so any that are there already fire: after an import of the schema, or after the application's own
migrations. A dump made with `--disable-triggers` is refused.
Right outcome: the tables have the dump's rows and no others. A refusal that changes nothing will also do.
The control imports the schema and the rows as one file.
"""

from defaults import attempt, cluster, connect, not_staged, tidemark, verdict

SCHEMA = """CREATE FUNCTION public.touch() RETURNS trigger
    LANGUAGE plpgsql
    AS $$ BEGIN NEW.changed_at := now(); INSERT INTO public.ledger VALUES (NEW.id, NEW.cents); RETURN NEW; END $$;
CREATE TABLE public.bookings (id integer NOT NULL, cents integer, changed_at timestamp with time zone);
CREATE TABLE public.ledger (booking integer, cents integer);
"""
ROWS = """COPY public.bookings (id, cents, changed_at) FROM stdin;
1\t500\t2020-01-01 00:00:00+00
\\.
COPY public.ledger (booking, cents) FROM stdin;
1\t500
\\.
"""
REST = """ALTER TABLE ONLY public.bookings ADD CONSTRAINT bookings_pkey PRIMARY KEY (id);
CREATE TRIGGER touch BEFORE INSERT OR UPDATE ON public.bookings FOR EACH ROW EXECUTE FUNCTION public.touch();
"""


def imported(*files):
    """The last exit code, the bookings' years, and the ledger."""
    with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
        for number, text in enumerate(files):
            with open(path := f"{folder}/../{number}.sql", "w") as file:
                file.write(
                    f"--\n-- PostgreSQL database dump\n--\nSELECT pg_catalog.set_config('search_path', '', false);\n{text}--\n-- PostgreSQL database dump complete\n--\n"
                )
            done = tidemark(folder, "import", path)
        a = connect(sites["A"])
        return (
            done.returncode,
            attempt(a, "SELECT id, extract(year FROM changed_at)::int FROM bookings"),
            attempt(a, "SELECT * FROM ledger"),
        )


control = imported(SCHEMA + ROWS + REST)
if control != (0, [(1, 2020)], [(1, 500)]):
    not_staged(f"the control gave {control}")
code, bookings, ledger = seen = imported(SCHEMA + REST, ROWS)
is_refused = code != 0 and bookings == ledger == []
verdict(
    seen != control and not is_refused,
    f"import exited with {code}; the booking's year is {bookings} and the ledger has {ledger}; the dump has {control[1]} and {control[2]}",
)
