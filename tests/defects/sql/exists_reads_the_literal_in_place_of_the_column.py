"""SELECT and DELETE with `column = value AND EXISTS (...)` take the wrong rows, once the outer table is large.

Inside the subquery the outer column is replaced by the value that it was compared with. But equal values need not be the same. A
numeric(8,2) of 10.00 equals 10 and has another text. An interval of one month equals 30 days and gives another date. On a small
table the planner leaves EXISTS as it is, and the same statements are right.

Class: wrong
Promise: docs/sql.md: "A statement that succeeds has the rows and effects that it has in PostgreSQL 15".
Cause: crates/sql/src/compile/planner/semi_join.rs, `turned`: for each `column = fixed value` of the outer query it calls `substitute`
on all the inner terms, whatever the column's type.
Right outcome: booking 7 is found and deleted, and booking 8 stays, at any size. Substitute only for types whose equal values are the
same, which leaves out numeric, the floats, interval, character(n), jsonb and arrays of them.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """
CREATE TABLE bookings (port text, id integer, rate numeric(8,2), credit interval, PRIMARY KEY (port, id));
CREATE TABLE invoices (port text, id integer, booking integer, printed text, sent date, due date, PRIMARY KEY (port, id));
INSERT INTO invoices VALUES ('A', 1, 7, 'USD 10.00', '2030-01-01', '2030-02-01'), ('A', 2, 8, 'USD 10', '2030-01-01', '2030-01-31');
"""
INVOICE = "SELECT 1 FROM invoices i WHERE i.port = b.port AND i.booking = b.id"
BY_RATE = f"b.port = 'A' AND b.rate = 10 AND EXISTS ({INVOICE} AND i.printed = 'USD ' || b.rate)"
BY_CREDIT = f"b.port = 'A' AND b.credit = '30 days' AND EXISTS ({INVOICE} AND i.due = i.sent + b.credit)"
STATEMENTS = {
    "by numeric": f"SELECT id FROM bookings b WHERE {BY_RATE}",
    "by interval": f"SELECT id FROM bookings b WHERE {BY_CREDIT}",
    "deleted": f"DELETE FROM bookings WHERE port = 'A' AND id IN (SELECT id FROM bookings b WHERE {BY_RATE}) RETURNING id",
    "left": "SELECT id FROM bookings WHERE port = 'A' AND id IN (7, 8)",
}
EXPECTED = {"by numeric": [(7,)], "by interval": [(7,)], "deleted": [(7,)], "left": [(8,)]}


def answers(rows):
    with cluster("[sites]\nA = 1\n") as (_, sites):
        a = connect(sites["A"])
        sql(a, SCHEMA)
        sql(a, f"INSERT INTO bookings SELECT 'A', n, 10, '1 month' FROM generate_series(1, {rows}) n")
        sql(a, "ANALYZE")
        return {name: attempt(a, text) for name, text in STATEMENTS.items()}


control, large = answers(20), answers(20000)
if control != EXPECTED:
    not_staged(f"with 20 bookings: {control}")
verdict(large != EXPECTED, f"with 20,000 bookings {large}; with 20, as in PostgreSQL, {control}")
