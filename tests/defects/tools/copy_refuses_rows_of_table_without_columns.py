"""COPY refuses the rows of a table that has no columns, so an import that the dry run passed stops midway, at every try.

Such a table is what is left when its last column is dropped. Each of its rows is an empty line. Tidemark makes the table, and the
import's first pass accepts those lines, but COPY answers 22P04 "extra data after last expected column". The tables that follow get no rows.
In the control the table is empty. This is rare, and taking the lines out of the file gets past it.

Class: promise
Promise: docs/sql.md: "Whatever is not supported gets SQLSTATE `0A000` and a hint." docs/moving.md: "If an import stops, run the same command again."
Cause: crates/executor/src/copy_reader.rs, `row`: `more` starts as true, and with no columns nothing takes the line's end.
Right outcome: as psql at PostgreSQL, 2 rows in `audit` and 1 in `bookings`.
"""

import os

from defaults import attempt, cluster, connect, not_staged, tidemark, verdict

DUMP = """-- PostgreSQL database dump
CREATE TABLE public.audit (
);
CREATE TABLE public.bookings (id integer NOT NULL);
COPY public.audit  FROM stdin;
{}\\.
COPY public.bookings (id) FROM stdin;
1
\\.
-- PostgreSQL database dump complete
"""


def outcome(rows):
    with cluster("[sites]\nA = 1\n") as (folder, sites):
        path = f"{os.path.dirname(folder)}/dump.sql"
        with open(path, "w") as file:
            file.write(DUMP.format("\n" * rows))
        dry, real = tidemark(folder, "import", path, "--dry-run"), tidemark(folder, "import", path)
        if real.returncode:
            real = tidemark(folder, "import", path)
        counts = attempt(connect(sites["A"]), "SELECT (SELECT count(*) FROM audit), (SELECT count(*) FROM bookings)")
        return (
            counts,
            f"the dry run exits {dry.returncode}, the import {real.returncode} {' '.join(real.stderr.replace(path, 'dump.sql').split())}",
        )


(control, why), (counts, said) = outcome(0), outcome(2)
if control != [(0, 1)]:
    not_staged(f"the control: {control}; {why}")
verdict(counts != [(2, 1)], f"audit and bookings have {counts} rows, in PostgreSQL [(2, 1)]; {said}")
