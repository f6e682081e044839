"""`tidemark each` succeeds with rows that no single statement could give, if a volatile value is shared between the rows of several owners.

Class: wrong
Promise: docs/scope.md: "a statement whose parts could bear on each other gets 0A000"; docs/sql.md: the effects are those in PostgreSQL.
Cause: crates/sql/src/run/parts.rs:22. Agreement is asked for only of an INSERT, and only about its rows and owners. In an UPDATE or DELETE each site
draws its own `ORDER BY random() LIMIT n` from another table, and in an INSERT its own numbering.
Right outcome: the effect of one statement, or 0A000. Each control orders by md5(id) in place of random().
"""

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

TOML = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n" + "".join(f'[copies.{t}]\nA = ["B"]\nB = ["A"]\n' for t in "ts")
CASES = {
    "UPDATE of a sample": ("UPDATE t SET v = 1 WHERE id IN (SELECT id FROM s ORDER BY {}, port, id LIMIT 500)", "count(v)", 500),
    "DELETE of a sample": ("DELETE FROM t WHERE id IN (SELECT id FROM s ORDER BY {}, port, id LIMIT 500)", "count(*)", 500),
    "numbering": ("INSERT INTO t SELECT port, -id, row_number() OVER (ORDER BY {}, port, id) FROM s", "count(DISTINCT v)", 1000),
}

with cluster(TOML) as (folder, sites):
    a, wrong = connect(sites["A"]), []
    for table in "ts":
        sql(a, f"CREATE TABLE {table} (port text, id int, v int, PRIMARY KEY (port, id))")
    tidemark(folder, "each", "INSERT INTO s SELECT chr(65 + n % 2), n FROM generate_series(1, 1000) n", check=True)

    def after(statement, aggregate):
        tidemark(folder, "each", "DELETE FROM t", check=True)
        tidemark(folder, "each", "INSERT INTO t SELECT * FROM s", check=True)
        if tidemark(folder, "each", statement).returncode == 0:
            return sql(a, f"SET LOCAL tidemark.max_lag = 0; SELECT {aggregate} FROM t")[0][0]

    for name, (statement, aggregate, expected) in CASES.items():
        if (found := after(statement.format("md5(id::text)"), aggregate)) != expected:
            not_staged(f"the control of {name} gave {found}")
        if found := {after(statement.format("random()"), aggregate) for _ in range(2)} - {None, expected}:
            wrong.append(f"{name}: {aggregate} is {found}, not {expected}")
verdict(bool(wrong), "; ".join(wrong) or "each had the effect of one statement, or was refused")
