"""In a function that has an EXECUTE, a step on an enum field of a `record` keeps the labels that it was first compiled with, for
every later session of that node.

Class: wrong. After RENAME VALUE it takes the wrong branch, and after ADD VALUE `enum_last` and `enum_range` miss the new
label. A new connection does not help.
Promise: docs/types.md, "Like any DDL, a change to one is made at any site and is in force at all." "A new label may be used at
once".
Cause: `late_step` (crates/sql/src/run/dynamic.rs) reuses a step's plan if the records' shapes are equal, and `UserType` is
compared by OID alone. `Late::compile` (compile/step/late.rs) takes the field's type from the value and not from the catalog,
so the plan does not depend on the type.
Right outcome: on PostgreSQL 15 a new session gets the same answers from both functions.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

QUERY = "SELECT * FROM bookings WHERE id = 1"

with cluster("[sites]\nA = 1\n") as (folder, sites):
    first = connect(sites["A"])
    sql(first, "CREATE TYPE stage AS ENUM ('held', 'booked'); CREATE TABLE bookings (id int PRIMARY KEY, stage stage)")
    sql(first, "INSERT INTO bookings VALUES (1, 'held')")
    for name, step in (("control", f"{QUERY} INTO r"), ("dynamic", f"EXECUTE '{QUERY}' INTO r")):
        sql(
            first,
            f"""CREATE FUNCTION {name}() RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
            {step}; RETURN concat_ws(' ', r.stage, r.stage = 'held', enum_range(r.stage)); END $$""",
        )
        sql(first, f"SELECT {name}()")
    sql(first, "ALTER TYPE stage RENAME VALUE 'held' TO 'quoted'")
    sql(first, "ALTER TYPE stage ADD VALUE 'held' AFTER 'quoted'")
    second, wanted = connect(sites["A"]), [("quoted f {quoted,held,booked}",)]
    control = attempt(second, "SELECT control()")
    if control != wanted:
        not_staged(f"without EXECUTE: {control}")
    seen = attempt(second, "SELECT dynamic()")
    verdict(seen not in (wanted, "0A000"), f"the stage, whether it is 'held', and the labels are {seen}, where {wanted} is right")
