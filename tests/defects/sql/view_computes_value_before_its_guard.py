"""A subquery on a view fails on a cast that its own WHERE guards.

Class: refusal
Promise: a view answers as a table with the same rows does. d253b174 did.
Cause: crates/sql/src/compile/planner/barrier.rs, `admit`: the value is settled before the guard, which reads no row of the view, is tested.
Right outcome: the answer of the view's query written in place, which is the control.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

OPEN = "SELECT b.id FROM bookings b LEFT JOIN cancelled c USING (port, id) WHERE c.id IS NULL"
QUERY = "SELECT ref FROM notes n WHERE EXISTS (SELECT 1 FROM {} v WHERE n.ref ~ '^[0-9]+$' AND v.id = n.ref::int)"

with cluster("[sites]\nA = 1\n") as (_, sites):
    a = connect(sites["A"])
    for table in ("bookings", "cancelled"):
        sql(a, f"CREATE TABLE {table} (port text, id int, PRIMARY KEY (port, id))")
    sql(a, f"CREATE TABLE notes (port text, ref text, PRIMARY KEY (port, ref)); CREATE VIEW open_bookings AS {OPEN}")
    sql(a, "INSERT INTO bookings VALUES ('A', 1), ('A', 2); INSERT INTO cancelled VALUES ('A', 2)")
    sql(a, "INSERT INTO notes VALUES ('A', '1'), ('A', '2'), ('A', 'none')")
    control, answer = (attempt(a, QUERY.format(it)) for it in (f"({OPEN})", "open_bookings"))
control == [("1",)] or not_staged(f"in place: {control}; the view: {answer}")
verdict(answer != control, f"through the view: {answer}; in place: {control}")
