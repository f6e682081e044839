"""Once a function has raised `42501` itself and caught it, its caller's WHEN OTHERS also catches a real `42501`. So a role that
may not read a table is told that the table is empty.

Class: promise. The same goes for the other guarded codes that come as SQL errors, such as `0A000` and `54000`.
Promise: docs/triggers.md: "`WHEN OTHERS` lets through what is no verdict on your data, unless your own `RAISE` gave it:
`0A000`, `42501`, the classes ...".
Cause: `Machine::attempt` (crates/sql/src/run/attempt.rs) takes an error for raised if `self.raised` has its code. That is
cleared only when a block begins, and not when a handler has caught the error.
Right outcome: 42501.
The control is the same call for a customer whose check raises nothing.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """CREATE USER till PASSWORD 'a long secret';
CREATE TABLE debts (customer text); INSERT INTO debts VALUES ('member'), ('guest');
CREATE FUNCTION discount(customer text) RETURNS integer LANGUAGE plpgsql AS $$ BEGIN
  IF customer <> 'member' THEN RAISE insufficient_privilege; END IF;
  RETURN 10;
EXCEPTION WHEN insufficient_privilege THEN RETURN 0;
END $$;
CREATE FUNCTION debtor(name text) RETURNS text LANGUAGE sql AS 'SELECT customer FROM debts WHERE customer = name';
CREATE FUNCTION standing(customer text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
  PERFORM discount(customer);
  RETURN debtor(customer) || ' has debts';
EXCEPTION WHEN OTHERS THEN RETURN 'no debts are known';
END $$"""

with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    sql(connect(sites["A"]), SCHEMA)
    till = connect(sites["A"], user="till", password="a long secret")
    control = attempt(till, "SELECT standing('member')")
    if control != "42501":
        not_staged(f"the control gave {control}")
    seen = attempt(till, "SELECT standing('guest')")
    verdict(seen != "42501", f"the call gave {seen}")
