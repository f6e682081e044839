"""`import` of a dump whose sequence is behind its table's ids fails at its last step, every time, and leaves `accepts_ids` on.

Class: wrong
Promise: docs/moving.md: "If an import stops, run the same command again"; P88.
Cause: `carry_out` in crates/tidemark/src/commands/import/mod.rs moves a sequence only as far as the dump's `setval`.
Right outcome: the import ends, and the next id is past the file's.
"""

from pathlib import Path

from defaults import cluster, connect, sql, tidemark, verdict

DUMP = """CREATE TABLE public.bookings (id bigserial PRIMARY KEY, port text);
COPY public.bookings (id, port) FROM stdin;
{}\\.
SELECT pg_catalog.setval('public.bookings_id_seq', 1, true);
"""
# More than are read at once.
ROWS = 50_010

with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n") as (folder, sites):
    path = Path(folder) / "dump.sql"
    path.write_text(DUMP.format("".join(f"{n + 1}\tB\n" for n in range(ROWS))))
    done = tidemark(folder, "import", str(path), "--owner-column", "bookings=port")
    [(drawn,)] = sql(connect(sites["A"]), "INSERT INTO bookings (port) VALUES ('A') RETURNING id")
verdict(bool(done.returncode) or drawn <= ROWS, f"the next id is {drawn}; {done.stderr.strip()}")
