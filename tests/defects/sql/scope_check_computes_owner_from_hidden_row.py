"""A role with only a view is still shown a hidden row's value, in the error of a cast that it compares with an owner column.

Class: security
Promise: A86, docs/plans.md: with a view that filters or joins, "no error or function can show its reader a row that it hides".
Cause: 7040b768 keeps failing terms out of the witnesses' filter (`Derivation::condition`, crates/sql/src/compile/reach/witness.rs), but not out
of the test that `for_some_row` runs on each witness row. So the reader's expression for an owner is computed without the view's join.
Right outcome: the one visible row, as with one port.
"""

import psycopg2
from defaults import attempt, cluster, connect, not_staged, sql, verdict


def answer(toml):
    with cluster(toml) as (folder, sites):
        admin = connect(sites["A"])
        sql(
            admin,
            """CREATE TABLE rates (port text, id int, customer int, note text, PRIMARY KEY (port, id));
            CREATE TABLE customers (port text, customer int, login text, PRIMARY KEY (port, customer));
            CREATE VIEW my_rates AS SELECT r.id, r.note, c.port FROM rates r JOIN customers c USING (customer)
                WHERE c.login = current_user AND r.port = 'A';
            CREATE USER acme PASSWORD 'a made-up password'; GRANT SELECT ON my_rates TO acme""",
        )
        sql(
            admin,
            "INSERT INTO rates VALUES ('A', 1, 1, '65'), ('A', 2, 2, 'SECRET'); INSERT INTO customers VALUES ('A', 1, 'acme')",
        )
        acme = connect(sites["A"], user="acme", password="a made-up password")
        if (attempt(acme, "SELECT * FROM rates"), attempt(acme, "SELECT id FROM my_rates WHERE port = 'A'")) != ("42501", [(1,)]):
            not_staged("the view does not hide the row")
        try:
            return sql(acme, "SELECT id FROM my_rates WHERE port = chr(note::integer)")
        except psycopg2.Error as error:
            return str(error).splitlines()[0]


if (control := answer("[sites]\nA = 1\n")) != [(1,)]:
    not_staged(f"with one port: {control}")
seen = answer("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n")
verdict("SECRET" in str(seen), f"with two ports: {seen}")
