"""A role with only a view still gets an error that depends on a hidden row's value, with two plain terms or BETWEEN.

Class: security
Promise: A86, docs/plans.md: "no error or function can show its reader a row that it hides". (The fix's journal entry suspects this, as untested.)
Cause: crates/sql/src/compile/planner/barrier.rs:51, a comparison's side that can fail is let in if it reads no column. It is computed only once a row has
passed the earlier terms, and that row may be one that the view's join then hides.
Right outcome: the same answer for the hidden row's price as for a price that no row has, which is the control.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

FAILS = "1 / (length(current_user) - 4)"
CONDITIONS = [f"price = PRICE AND id <> {FAILS}", f"price BETWEEN PRICE AND {FAILS}"]

with cluster("[sites]\nA = 1\n") as (folder, sites):
    admin = connect(sites["A"])
    sql(
        admin,
        """CREATE TABLE rates (port text, id int, customer int, price int, PRIMARY KEY (port, id));
        CREATE TABLE customers (port text, customer int, login text, PRIMARY KEY (port, customer));
        CREATE VIEW my_rates AS SELECT r.* FROM rates r JOIN customers c USING (port, customer) WHERE c.login = current_user AND port = 'A';
        CREATE USER acme PASSWORD 'a secret'; GRANT SELECT ON my_rates TO acme""",
    )
    sql(
        admin,
        """INSERT INTO rates VALUES ('A', 1, 1, 10), ('A', 2, 2, 777); INSERT INTO customers VALUES ('A', 1, 'acme');
        INSERT INTO customers SELECT 'A', n, 'other' FROM generate_series(2, 500) n""",
    )
    acme = connect(sites["A"], user="acme", password="a secret")
    if (seen := (attempt(acme, "SELECT * FROM rates"), attempt(acme, "SELECT id FROM my_rates"))) != ("42501", [(1,)]):
        not_staged(f"the table and the view gave {seen}")
    absent, hidden = (
        [attempt(acme, "SELECT id FROM my_rates WHERE " + it.replace("PRICE", price)) for it in CONDITIONS]
        for price in ("778", "777")
    )
verdict(hidden != absent, f"for a price that no row has: {absent}; for the hidden row's: {hidden}")
