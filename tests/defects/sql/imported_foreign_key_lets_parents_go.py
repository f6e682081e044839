"""After `import --owner-column`, a parent that another port's rows refer to can be deleted or rekeyed, and the valid foreign key has orphans.

Class: wrong
Promise: P83, "A foreign key holds at every position, across owners too"; P92. docs/tables.md: "Deleting such a parent, or changing its key, needs a
real copy of every owner's children that may refer to it."
Cause: `add` and `admit_copies` in crates/sql/src/ddl/foreign_key.rs. A key's `crossings` are only the pairs of owners that a real copy allows, and a
parent's DELETE looks for children only among those. That assumes that no other child can exist. But `import` (crates/tidemark/src/commands/import/mod.rs,
`carry_out`) loads the rows first and adds the keys on trust, with no real copy by default. `add` makes up for that only if both tables have a home.
A key that is added by hand, on trust or NOT VALID, to rows that all have their parents, has the same hole.
Right outcome: the import or the ALTER TABLE is refused, or the parent's DELETE and UPDATE are (23503, 55T03 or 42501). No row is left without its parent.

No fault is needed. The control has real copies of every table at both ports.
"""

import time

from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n"
COPIES = '[home_copies.customers]\nA = ["B"]\n[home_copies.invoices]\nA = ["B"]\n' + "".join(
    f'[copies.{table}]\nA = ["B"]\nB = ["A"]\n' for table in ("bookings", "notes", "trusted", "unchecked")
)
DUMP = """--
-- PostgreSQL database dump
--
SELECT pg_catalog.set_config('search_path', '', false);
CREATE TABLE public.customers (id integer NOT NULL);
CREATE TABLE public.bookings (port text NOT NULL, id integer NOT NULL, customer integer);
CREATE TABLE public.notes (port text NOT NULL, id integer NOT NULL, customer integer);
CREATE TABLE public.invoices (id integer NOT NULL, port text, booking integer);
COPY public.bookings (port, id, customer) FROM stdin;
A\t1\t1
B\t2\t2
B\t3\t3
B\t9\t1
\\.
COPY public.customers (id) FROM stdin;
1\n2\n3\n4\n5\n6
\\.
COPY public.invoices (id, port, booking) FROM stdin;
1\tB\t9
\\.
COPY public.notes (port, id, customer) FROM stdin;
B\t1\t4
\\.
ALTER TABLE ONLY public.bookings ADD CONSTRAINT bookings_pkey PRIMARY KEY (port, id);
ALTER TABLE ONLY public.customers ADD CONSTRAINT customers_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.invoices ADD CONSTRAINT invoices_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.notes ADD CONSTRAINT notes_pkey PRIMARY KEY (port, id);
ALTER TABLE ONLY public.bookings ADD CONSTRAINT bookings_fkey FOREIGN KEY (customer) REFERENCES public.customers(id);
ALTER TABLE ONLY public.invoices ADD CONSTRAINT invoices_fkey FOREIGN KEY (port, booking) REFERENCES public.bookings(port, id);
ALTER TABLE ONLY public.notes ADD CONSTRAINT notes_fkey FOREIGN KEY (customer) REFERENCES public.customers(id) ON DELETE CASCADE;
--
-- PostgreSQL database dump complete
--
"""
BY_HAND = {
    "trusted": (
        5,
        "SET LOCAL tidemark.trust_existing_rows = on; ALTER TABLE trusted ADD CONSTRAINT trusted_fkey FOREIGN KEY (customer) REFERENCES customers",
    ),
    "unchecked": (6, "ALTER TABLE unchecked ADD CONSTRAINT unchecked_fkey FOREIGN KEY (customer) REFERENCES customers NOT VALID"),
}
# The case, the parent's site, its write, the child's site, its table, and the child.
CASES = [
    ("imported, DELETE", "A", "DELETE FROM customers WHERE id = 2", "B", "bookings", "port = 'B' AND customer = 2"),
    ("imported, new key", "A", "UPDATE customers SET id = 33 WHERE id = 3", "B", "bookings", "port = 'B' AND customer = 3"),
    ("imported, CASCADE", "A", "DELETE FROM customers WHERE id = 4", "B", "notes", "port = 'B' AND customer = 4"),
    ("imported, child at home", "B", "DELETE FROM bookings WHERE port = 'B' AND id = 9", "A", "invoices", "booking = 9"),
    ("on trust", "A", "DELETE FROM customers WHERE id = 5", "B", "trusted", "port = 'B' AND customer = 5"),
    ("NOT VALID", "A", "DELETE FROM customers WHERE id = 6", "B", "unchecked", "port = 'B' AND customer = 6"),
]


def orphans(copies):
    """The cases that leave one. None if the import is refused."""
    with cluster(CLUSTER + copies) as (folder, sites):
        with open(f"{folder}/dump.sql", "w") as file:
            file.write(DUMP)
        imported = tidemark(
            folder, "import", f"{folder}/dump.sql", "--owner-column", "bookings=port", "--owner-column", "notes=port"
        )
        if imported.returncode:
            return print(imported.stdout + imported.stderr)
        at, found = {name: connect(site) for name, site in sites.items()}, []
        for table, (customer, key) in BY_HAND.items():
            sql(at["B"], f"CREATE TABLE {table} (port text, id integer, customer integer, PRIMARY KEY (port, id))")
            sql(at["B"], f"INSERT INTO {table} VALUES ('B', 1, {customer})")
            attempt(at["B"], key)
        time.sleep(1)
        for name, site, write, child_site, table, child in CASES:
            if sql(at[site], f"SELECT 1 FROM pg_constraint WHERE conname = '{table}_fkey'"):
                answer = attempt(at[site], write)
                left = sql(at[child_site], f"SET LOCAL tidemark.max_lag = 0; SELECT * FROM {table} WHERE {child}")
                print(f"{'with' if copies else 'no'} copies, {name}: {write} gave {answer}; children {left}")
                found += [name] * (answer == 1 and bool(left))
        return found


if (control := orphans(COPIES)) != []:
    not_staged(f"the control gave {control}")
found = orphans("")
verdict(bool(found), "the import was refused" if found is None else f"{len(found)} of {len(CASES)} writes left orphans: {found}")
