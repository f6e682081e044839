"""With ORDER BY ... DESC NULLS LAST (or NULLS FIRST) and LIMIT, a WHERE whose value fails is dropped: other customers' rows are read and deleted.

`WHERE customer = <value>` is served by an index on (customer, shipped). If computing the value fails (a subquery with two rows, a
setting that is not set, a function that raises, a bad cast), the error is swallowed and every row of the table matches. So a view
`WHERE customer = current_customer()` shows all customers' rows to a session for which that function raises. Without NULLS LAST all fail.

Class: wrong
Promise: docs/sql.md: "A statement that succeeds has the rows and effects that it has in PostgreSQL 15".
Cause: crates/sql/src/compile/seek_order.rs, `set_nulls_apart` makes two probes of one, after `plan_keys` has taken the sought terms out
of the filter. crates/sql/src/run/seek.rs, `pieces` takes several probes for an OR whose condition "is then still whole", and reads all rows.
Right outcome: the error, as in PostgreSQL, and no row deleted.
"""

import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SETUP = """
CREATE TABLE customers (id integer PRIMARY KEY, name text);
CREATE TABLE bookings (id integer PRIMARY KEY, customer integer, shipped integer);
CREATE INDEX ON bookings (customer, shipped);
CREATE FUNCTION current_customer() RETURNS integer STABLE LANGUAGE plpgsql AS $$ BEGIN RAISE EXCEPTION 'not signed in'; END $$;
CREATE VIEW mine AS SELECT * FROM bookings WHERE customer = current_customer()
"""
SMITH = "FROM bookings WHERE customer = (SELECT id FROM customers WHERE name = 'Smith')"
CASES = {
    "subquery": (f"SELECT customer {SMITH} ORDER BY {{}} LIMIT 2", "21000"),
    "setting": (
        "SELECT customer FROM bookings WHERE customer = current_setting('app.customer')::integer ORDER BY {} LIMIT 2",
        "42704",
    ),
    "view": ("SELECT customer FROM mine ORDER BY {} LIMIT 2", "P0001"),
    "delete": (f"DELETE FROM bookings WHERE id IN (SELECT id {SMITH} ORDER BY {{}} LIMIT 2) RETURNING customer", "21000"),
}

with cluster("[sites]\nA = 1\n") as (folder, sites):
    a = connect(sites["A"])
    sql(a, SETUP)
    sql(a, "INSERT INTO customers VALUES (1, 'Smith'), (2, 'Smith')")
    sql(a, "INSERT INTO bookings SELECT n, n % 50, nullif(n % 97, 0) FROM generate_series(1, 5000) n")
    for _ in range(100):
        if sql(a, "SELECT bool_and(state = 'ready') FROM tidemark.indexes") == [(True,)]:
            break
        time.sleep(0.1)
    sql(a, "ANALYZE")

    def wrong(order):
        answers = {name: attempt(a, text.format(order)) for name, (text, _) in CASES.items()}
        return {name: answer for name, answer in answers.items() if answer != CASES[name][1]}

    if control := wrong("shipped DESC"):
        not_staged(f"without NULLS LAST: {control}")
    seen = wrong("shipped DESC NULLS LAST")
    left = sql(a, "SELECT count(*) FROM bookings")[0][0]
    verdict(bool(seen) or left != 5000, f"customers given in place of an error: {seen}; {left} of 5000 bookings are left")
