"""`tidemark each` still succeeds with rows that no one statement could give, in forms that 9316fcbc does not look at.

Class: wrong (not a regression)
Promise: docs/scope.md: it may not "share a volatile value between owners"; parts that bear on each other get 0A000.
Cause: planner/mod.rs notes no Chance for a correlated query, even one that does not depend on the written row, nor for a set function in the select list.
parts.rs ignores the chances of `plan.routines`, and asks for agreement on a LIMIT's order only of an INSERT.
Right outcome: 500 rows are changed, or 0A000. Each control orders by md5(id).
"""

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

TOML = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n" + "".join(f'[copies.{t}]\nA = ["B"]\nB = ["A"]\n' for t in "ts")
PICK = "SELECT id FROM s ORDER BY {}, port, id LIMIT 500"
FUNCTION = f"CREATE OR REPLACE FUNCTION sample() RETURNS SETOF int %s LANGUAGE sql AS '{PICK}'"
LATERAL = "FROM generate_series(0, 4) k, LATERAL (SELECT id FROM s WHERE id % 5 = k ORDER BY {}, port, id LIMIT 100) q WHERE q.id = t.id"
CASES = {
    "a LATERAL sample of each kind": ("SELECT 1", LATERAL, "random()"),
    "a volatile function in the select list": (FUNCTION % "", "WHERE id IN (SELECT sample())", "random()"),
    "a STABLE function": (FUNCTION % "STABLE", "WHERE id IN (SELECT * FROM sample())", "random()"),
    "an order by the clock": ("SELECT 1", f"WHERE id IN ({PICK})", "md5(id || now()::text)"),
}

with cluster(TOML) as (folder, sites):
    a, wrong = connect(sites["A"]), []
    for table in "ts":
        sql(a, f"CREATE TABLE {table} (port text, id int, v int, PRIMARY KEY (port, id))")
        tidemark(folder, "each", f"INSERT INTO {table} SELECT chr(65 + n % 2), n FROM generate_series(1, 1000) n", check=True)

    def after(setup, rest, order):
        sql(a, setup.format(order))
        tidemark(folder, "each", "UPDATE t SET v = NULL", check=True)
        if tidemark(folder, "each", "UPDATE t SET v = 1 " + rest.format(order)).returncode == 0:
            return sql(a, "SET LOCAL tidemark.max_lag = 0; SELECT count(v) FROM t")[0][0]

    for name, (setup, rest, order) in CASES.items():
        if (found := after(setup, rest, "md5(id::text)")) not in (500, None):
            not_staged(f"the control of {name} gave {found}")
        if found := {after(setup, rest, order) for _ in range(3)} - {None, 500}:
            wrong.append(f"{name}: {found}")
verdict(bool(wrong), f"not 500 rows: {wrong}")
