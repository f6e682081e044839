"""A role with only a view gets errors that depend on the values in rows that the view hides.

Class: security
Promise: docs/plans.md: "A view that filters or joins lets in only comparisons, which cannot fail and call nothing. Other conditions are
tested on its result, so no error or function can show its reader a row that it hides."
Cause: crates/sql/src/compile/planner/barrier.rs, is_discreet: an arm of CASE, OR or COALESCE that reads no column passes even if it can
fail. But the hidden row decides whether that arm is reached.
Right outcome: the same answer for the hidden row's price as for a price that no row has.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

FAILS = "1 / (length(current_user) - 4) = 1"
CONDITIONS = {
    "CASE": f"CASE WHEN price = PRICE THEN {FAILS} ELSE true END",
    "OR": f"price <> PRICE OR {FAILS}",
    "COALESCE": f"coalesce(CASE WHEN price <> PRICE THEN true END, {FAILS})",
}

with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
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

    def ask(price):
        return {
            name: attempt(acme, "SELECT id FROM my_rates WHERE " + it.replace("PRICE", price)) for name, it in CONDITIONS.items()
        }

    absent, hidden = ask("778"), ask("777")
    if attempt(acme, "SELECT * FROM rates") != "42501" or any(answer != [(1,)] for answer in absent.values()):
        not_staged(f"the control gave {absent}")
verdict(hidden != absent, f"for a price that no row has: {absent}; for the hidden row's: {hidden}")
