"""A role with only a view learns a hidden row's value from the error of a condition on a table that it joins to the view.

Class: security
Promise: A86, docs/plans.md: with a view that filters or joins, "no error or function can show its reader a row that it hides".
Cause: `Compiler::flatten` (crates/sql/src/compile/planner/flatten.rs) merges the view if each condition `is_discreet` (barrier.rs), and one
that reads no column of the view always is. The reader's table may then be sought by a hidden row before the view's own join, and tested there.
Right outcome: the same answer as before the hidden row was there.
"""

import psycopg2
from defaults import cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):
    admin = connect(sites["A"])
    sql(
        admin,
        """CREATE TABLE rates (port text, id int, customer int, price int, PRIMARY KEY (port, id));
        CREATE TABLE logins (port text, customer int, n int, login text, PRIMARY KEY (port, customer, n));
        CREATE TABLE bands (price int PRIMARY KEY, label text);
        CREATE VIEW my_rates AS SELECT r.* FROM rates r JOIN logins l USING (port, customer) WHERE l.login = current_user AND port = 'A';
        CREATE USER acme PASSWORD 'a made-up password'; GRANT SELECT ON my_rates, bands TO acme""",
    )
    sql(
        admin,
        """INSERT INTO rates VALUES ('A', 1, 1, 10);
        INSERT INTO logins SELECT 'A', n % 50, n, CASE n WHEN 1 THEN 'acme' ELSE 'other' END FROM generate_series(1, 5000) n;
        INSERT INTO bands SELECT n, CASE n WHEN 10 THEN '1' ELSE 'price ' || n END FROM generate_series(1, 5000) n""",
    )
    acme = connect(sites["A"], user="acme", password="a made-up password")

    def ask(view):
        try:
            return sql(acme, f"SELECT id FROM {view} r JOIN bands b USING (price) WHERE b.label::integer = 1")
        except psycopg2.Error as error:
            return str(error).splitlines()[0]

    # A plan that reads all the bands fails on the first, which the reader may see.
    if (control := ask("my_rates")) != [(1,)] and '"price 1"' not in control:
        not_staged(f"with no hidden row: {control}")
    sql(admin, "INSERT INTO rates VALUES ('A', 2, 2, 777)")
    seen = ask("my_rates")
verdict(seen != control, f"the hidden price is 777, and the reader got: {seen}")
