"""After `import`, or a key added NOT VALID, no port can delete its own parent row, although no row refers across owners. VALIDATE does not lift that.

Class: refusal
Promise: docs/moving.md's own example, two tables with --owner-column. docs/tables.md: "A key admits the copies that there were when it was made."
Cause: `add` (crates/sql/src/ddl/foreign_key.rs:39-46) notes a crossing for every pair of owners, for good, even if the child is empty. The import
reads every row, and could give the true pairs, as a backup does.
Right outcome: the DELETE works. The control has the key before its rows.
"""

from pathlib import Path

from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

DUMP = """CREATE TABLE public.sailings (id bigserial PRIMARY KEY, port text NOT NULL);
CREATE TABLE public.bookings (id bigserial PRIMARY KEY, port text NOT NULL, sailing bigint);
COPY public.sailings (id, port) FROM stdin;\n1\tA\n2\tB\n3\tA\n\\.
COPY public.bookings (id, port, sailing) FROM stdin;\n1\tA\t1\n2\tB\t2\n\\.
SELECT pg_catalog.setval('public.sailings_id_seq', 3, true);
SELECT pg_catalog.setval('public.bookings_id_seq', 2, true);
ALTER TABLE ONLY public.bookings ADD CONSTRAINT fk FOREIGN KEY (sailing) REFERENCES public.sailings(id);
"""
OWNED = "WITH (tidemark.owner_column = 'port')"

with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n") as (folder, sites):
    a = connect(sites["A"])
    sql(a, f"CREATE TABLE p (id serial PRIMARY KEY, port text) {OWNED}")
    sql(a, f"CREATE TABLE c (id serial PRIMARY KEY, port text, p int REFERENCES p) {OWNED}")
    sql(a, "INSERT INTO p DEFAULT VALUES")
    if attempt(a, "DELETE FROM p WHERE port = 'A'") != 1:
        not_staged("the control was refused")
    (path := Path(folder, "dump.sql")).write_text(DUMP)
    tidemark(folder, "import", path, "--owner-column", "bookings=port", "--owner-column", "sailings=port", check=True)
    sql(a, "ALTER TABLE bookings VALIDATE CONSTRAINT fk")
    answer = attempt(a, "DELETE FROM sailings WHERE port = 'A' AND id = 3")
verdict(answer != 1, f"deleting A's own sailing, which has no booking, gets {answer}")
