"""`import --dry-run` passes a dump whose `setval` is then refused, after the rows are in and before the foreign keys are.

The dump has a bounded sequence near its end: gate passes from 1 to 99, now at 97. The rehearsal never tries a `setval`. So the
import fails with 0A000 when it has made the tables and loaded the rows, and says to run the same command again, which fails alike.
The tables that are left take orphans. The control has the sequence at 7.

Class: promise
Promise: docs/moving.md: "It changes nothing if the file is cut short, a row names no owner, or a statement is refused. It lists
every refused statement, with its line and what to write instead."
Cause: crates/tidemark/src/commands/import/mod.rs, `Import::rehearse`: it leaves out the statements of `Kind::Counter`, which
`set_value` in crates/sql/src/drawing.rs may refuse.
Right outcome: the import succeeds, with its foreign key, as psql does at PostgreSQL. Or else the dry run names the line, and the import changes nothing.
"""

import os

from defaults import attempt, cluster, connect, not_staged, tidemark, verdict

CLUSTER = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n"
DUMP = """-- PostgreSQL database dump
SELECT pg_catalog.set_config('search_path', '', false);
CREATE TABLE public.bookings (id integer NOT NULL, voyage integer);
CREATE SEQUENCE public.gate_pass START WITH 1 INCREMENT BY 1 NO MINVALUE MAXVALUE 99 CACHE 1;
CREATE TABLE public.sailings (voyage integer NOT NULL);
COPY public.bookings (id, voyage) FROM stdin;
1\t1
\\.
COPY public.sailings (voyage) FROM stdin;
1
\\.
SELECT pg_catalog.setval('public.gate_pass', {}, true);
ALTER TABLE ONLY public.bookings ADD CONSTRAINT bookings_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.sailings ADD CONSTRAINT sailings_pkey PRIMARY KEY (voyage);
ALTER TABLE ONLY public.bookings ADD CONSTRAINT bookings_voyage_fkey FOREIGN KEY (voyage) REFERENCES public.sailings(voyage);
-- PostgreSQL database dump complete
"""
IMPORTED = {"dry run fails": False, "import fails": False, "rows": [(1, 1)], "an orphan": "23503"}
UNTOUCHED = {"dry run fails": True, "import fails": True, "rows": "42P01", "an orphan": "42P01"}


def outcome(value):
    with cluster(CLUSTER) as (folder, sites):
        path = f"{os.path.dirname(folder)}/dump.sql"
        with open(path, "w") as file:
            file.write(DUMP.format(value))
        dry, real = tidemark(folder, "import", path, "--dry-run"), tidemark(folder, "import", path)
        if real.returncode:
            real = tidemark(folder, "import", path)
        a = connect(sites["A"])
        seen = {
            "dry run fails": dry.returncode != 0,
            "import fails": real.returncode != 0,
            "rows": attempt(a, "SELECT * FROM bookings"),
        }
        return seen | {"an orphan": attempt(a, "INSERT INTO bookings VALUES (2, 404)")}, " ".join(
            real.stderr.replace(path, "dump.sql").split()
        )


(control, _), (seen, said) = outcome(7), outcome(97)
if control != IMPORTED:
    not_staged(f"the control: {control}")
verdict(seen not in (IMPORTED, UNTOUCHED), f"{seen}; {said}")
