"""`tidemark each` still accepts writes whose parts bear on each other, or work out other owners, and loses or doubles rows with no error.

Class: wrong
Promise: docs/scope.md: "a statement whose parts could bear on each other gets `0A000` at every site, with no effect".
Cause: crates/sql/src/run/parts.rs. `reads_no_other_part` (:45) looks only at the table that is named, and not at those that its foreign keys' actions
write. `agrees_on_owners` (:53) takes all that is not volatile for the same at each site, but now() and current_setting() are not.
Right outcome: the effect of one statement, or 0A000. Each control lacks the trigger.
"""

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

TOML = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n" + "".join(
    f'[copies.{t}]\nA = ["B"]\nB = ["A"]\n' for t in ("t", "child", "twin")
)
SPREAD = "INSERT INTO t SELECT {}, n FROM generate_series(101, 200) n"
COUNT = "SELECT count(*), count(DISTINCT id) FROM t WHERE id > 100"
# The statement, the control, the trigger, a query, and its answer.
CASES = {
    "cascade": (
        "DELETE FROM t WHERE EXISTS (SELECT 1 FROM {} c WHERE c.port <> t.port AND c.id = t.id)",
        "twin",
        "child",
        "SELECT port FROM t",
        [],
    ),
    "now()": (SPREAD.format("CASE WHEN md5(n || {}::text) < '8' THEN 'A' ELSE 'B' END"), "'x'", "now()", COUNT, [(100, 100)]),
    "current_setting": (SPREAD, "'A'", "current_setting('tidemark.site')", COUNT, [(100, 100)]),
}

with cluster(TOML) as (folder, sites):
    a, wrong = connect(sites["A"]), []
    for table, key in (("t", ""), ("twin", ""), ("child", ", FOREIGN KEY (port, id) REFERENCES t ON DELETE CASCADE")):
        sql(a, f"CREATE TABLE {table} (port text, id int, PRIMARY KEY (port, id){key})")

    def after(statement, query):
        for table in ("t", "twin", "child"):
            tidemark(folder, "each", f"DELETE FROM {table}", check=True)
            tidemark(folder, "each", f"INSERT INTO {table} VALUES ('A', 1), ('B', 1)", check=True)
        if tidemark(folder, "each", statement).returncode == 0:
            return sql(a, f"SET LOCAL tidemark.max_lag = 0; {query}")

    for name, (statement, control, trigger, query, expected) in CASES.items():
        if (found := after(statement.format(control), query)) != expected:
            not_staged(f"the control of {name} gave {found}")
        if (found := after(statement.format(trigger), query)) not in (None, expected):
            wrong.append(f"{name}: {found}, not {expected}")
verdict(bool(wrong), "; ".join(wrong) or "each had the effect of one statement, or was refused")
