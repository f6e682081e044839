"""`tidemark each` still draws a sample by each site's own clock, if a window, a DISTINCT ON or a function picks the rows.

Class: wrong (3fdd116b's fix is incomplete)
Promise: docs/scope.md: "a statement whose parts could bear on each other gets 0A000 at every site".
Cause: `picks_by_clock` (crates/sql/src/compile/planner/ties.rs:29) asks for a LIMIT, and takes no `Expr::Call` for local.
`samples` (crates/sql/src/run/parts.rs:115) ignores a function's chances unless it also has a volatile call.
Right outcome: 500 rows are changed, or 0A000. Each control has a constant in place of now().
"""

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

TOML = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n" + "".join(f'[copies.{t}]\nA = ["B"]\nB = ["A"]\n' for t in "ts")
ORDER = "md5(id || {0}::text), port, id"
FUNCTIONS = f"""CREATE OR REPLACE FUNCTION sample() RETURNS SETOF int STABLE LANGUAGE sql AS 'SELECT id FROM s ORDER BY {ORDER} LIMIT 500';
CREATE OR REPLACE FUNCTION lot(id int) RETURNS text STABLE LANGUAGE sql AS 'SELECT md5(id || {{0}}::text)'"""
CASES = {
    "a window": f"SELECT id FROM (SELECT id, row_number() OVER (ORDER BY {ORDER}) n FROM s) q WHERE n <= 500",
    "DISTINCT ON": f"SELECT DISTINCT ON (v) id FROM s ORDER BY v, {ORDER}",
    "OFFSET": f"SELECT id FROM s ORDER BY {ORDER} OFFSET 500",
    "a function in the order": "SELECT id FROM s ORDER BY lot(id), port, id LIMIT 500",
    "a LIMIT in a function": "SELECT * FROM sample()",
}

with cluster(TOML) as (folder, sites):
    a, wrong = connect(sites["A"]), []
    for table in "ts":
        sql(a, f"CREATE TABLE {table} (port text, id int, v int, PRIMARY KEY (port, id))")
        tidemark(
            folder, "each", f"INSERT INTO {table} SELECT chr(65 + n % 2), n, n / 2 FROM generate_series(0, 999) n", check=True
        )

    def after(pick, salt):
        sql(a, FUNCTIONS.format(salt))
        tidemark(folder, "each", "UPDATE t SET v = NULL", check=True)
        if tidemark(folder, "each", f"UPDATE t SET v = 1 WHERE id IN ({pick.format(salt)})").returncode == 0:
            return sql(a, "SET LOCAL tidemark.max_lag = 0; SELECT count(v) FROM t")[0][0]

    for name, pick in CASES.items():
        if (found := after(pick, "7")) not in (500, None):
            not_staged(f"the control of {name} gave {found}")
        if found := {after(pick, "now()") for _ in range(3)} - {None, 500}:
            wrong.append(f"{name}: {found}")
verdict(bool(wrong), f"not 500 rows: {wrong}")
