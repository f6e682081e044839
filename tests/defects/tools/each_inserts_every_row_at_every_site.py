"""`tidemark each "INSERT ... SELECT"` stores each source row once for every site if the owner column is left to its default.

Class: wrong
Promise: docs/scope.md: "runs one INSERT ... on each group's rows once", "`INSERT INTO new SELECT * FROM old` copies each owner's rows at its own site"; P92.
Cause: `is_name_in_share` in crates/sql/src/run/reach.rs keeps a new row if its owner is in the site's share. That divides the rows only if every site computes the
same owner. A table with the owner outside its key has the default `tidemark.local_site()`, so every site keeps every row, each under a new id, and
`run` in crates/tidemark/src/commands/each.rs reports success.
Right outcome: each source row is inserted once, or the statement is refused. (A statement with no source, such as VALUES, may well mean one row for each site.)

No fault is needed. The control names the owner column.
"""

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[groups]\nPOOL = ["A", "B"]\n[copies.bookings]\nA = ["B"]\nB = ["A"]\n'

with cluster(CLUSTER) as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    sql(
        a,
        """CREATE TABLE bookings (port text, id integer, price integer, PRIMARY KEY (port, id));
        CREATE TABLE invoices (id bigserial PRIMARY KEY, port text, booking integer, amount integer) WITH (tidemark.owner_column = 'port')""",
    )
    sql(a, "INSERT INTO bookings VALUES ('A', 1, 100), ('POOL', 3, 300)")
    sql(b, "INSERT INTO bookings VALUES ('B', 2, 200)")

    def billed(statement):
        tidemark(folder, "each", "DELETE FROM invoices").check_returncode()
        print(tidemark(folder, "each", statement).stdout)
        own = "SET LOCAL tidemark.max_lag = 0; SET LOCAL tidemark.scope = 'own'; SELECT id, booking FROM invoices"
        return sorted(booking for _, booking in {*sql(a, own), *sql(b, own)})

    control = billed("INSERT INTO invoices (port, booking, amount) SELECT port, id, price FROM bookings")
    if control != [1, 2, 3]:
        not_staged(f"the control gave {control}")
    found = billed("INSERT INTO invoices (booking, amount) SELECT id, price FROM bookings")
verdict(len(found) != len(set(found)), f"bookings 1, 2 and 3 got the invoices {found}")
