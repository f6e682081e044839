"""`import` passes its dry run, makes the schema, and then fails for good with "the key has an unknown type" if a table under
`--owner-column` has an id whose type is a domain.

Class: promise
Promise: docs/moving.md: "The import first reads the whole file, and tries its schema ... It changes nothing if ... a statement
is refused", and "If an import stops, run the same command again". docs/types.md: domains "mean what they do in PostgreSQL 15".
Cause: `Destination::id_column` (commands/load/destination.rs) gives the domain's OID to `Type::from_oid`. `load` fails there
too, for any such table.
Right outcome: both rows are imported. A refusal that makes no table will also do.
The control has the domain's base type.
"""

from _continuous import said
from defaults import attempt, cluster, connect, not_staged, tidemark, verdict

DUMP = """CREATE DOMAIN public.booking_id AS bigint;
CREATE TABLE public.bookings (id %s NOT NULL, port text);
CREATE SEQUENCE public.booking_ids START WITH 1 INCREMENT BY 1 NO MINVALUE NO MAXVALUE CACHE 1;
ALTER TABLE ONLY public.bookings ALTER COLUMN id SET DEFAULT nextval('public.booking_ids'::regclass);
COPY public.bookings (id, port) FROM stdin;
1\tA
2\tA
\\.
SELECT pg_catalog.setval('public.booking_ids', 2, true);
ALTER TABLE ONLY public.bookings ADD CONSTRAINT bookings_pkey PRIMARY KEY (id);
"""


def imported(of):
    with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
        with open(path := f"{folder}/../dump.sql", "w") as file:
            file.write(DUMP % of)
        done = tidemark(folder, "import", path, "--owner-column", "bookings=port")
        if done.returncode:
            done = tidemark(folder, "import", path, "--owner-column", "bookings=port")
        return attempt(connect(sites["A"]), "SELECT id FROM bookings ORDER BY id"), said(done).split("dump.sql: ")[-1]


control, words = imported("bigint")
if control != [(1,), (2,)]:
    not_staged(words)
rows, words = imported("public.booking_id")
verdict(rows not in (control, "42P01"), f"the table has {rows}; the last run said: {words}")
