"""`tidemark each "INSERT ... SELECT"` with a default owner still stores each source row at every site, if the rows come through a function.

Class: wrong
Promise: docs/scope.md: "An INSERT that reads owners' rows must give the owner column a value ... Both get `0A000`"; P92.
Cause: crates/sql/src/run/reach.rs:83 goes by `write.reaches`, which lacks the tables that a function reads.
Right outcome: each booking gets one invoice, or the statement is refused.

No fault is needed. The control names the owner column. (A copied home table as the source gives a row at each site too, but that may be meant.)
"""

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[copies.bookings]\nA = ["B"]\nB = ["A"]\n'

with cluster(CLUSTER) as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    sql(
        a,
        """CREATE TABLE bookings (port text, id integer, PRIMARY KEY (port, id));
        CREATE TABLE invoices (id bigserial PRIMARY KEY, port text, booking integer) WITH (tidemark.owner_column = 'port');
        CREATE FUNCTION billable() RETURNS SETOF bookings LANGUAGE sql STABLE AS 'SELECT * FROM bookings'""",
    )
    tidemark(folder, "each", "INSERT INTO bookings VALUES ('A', 1), ('B', 2)", check=True)

    def billed(statement):
        tidemark(folder, "each", "DELETE FROM invoices", check=True)
        tidemark(folder, "each", statement)
        own = "SET LOCAL tidemark.max_lag = 0; SET LOCAL tidemark.scope = 'own'; SELECT booking FROM invoices"
        return sorted(booking for (booking,) in sql(a, own) + sql(b, own))

    if (control := billed("INSERT INTO invoices (port, booking) SELECT port, id FROM billable()")) != [1, 2]:
        not_staged(f"the control gave {control}")
    found = billed("INSERT INTO invoices (booking) SELECT id FROM billable()")
verdict(len(found) != len(set(found)), f"bookings 1 and 2 got the invoices {found}")
