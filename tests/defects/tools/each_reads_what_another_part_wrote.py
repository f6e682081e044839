"""`tidemark each` lets one site's part read what another's has written: copies are copied again, and sums are off.

Class: wrong
Promise: docs/scope.md: "`tidemark each` runs one INSERT, UPDATE or DELETE ... on each group's rows once"; A79, P92. (It also says that each part is a
transaction of its own, but warns of nothing here, and refuses the like case of a moved row.)
Cause: crates/sql/src/run/reach.rs:67 `enter_scope` and :57 `require_row_in_share` guard only the written row. A statement may still read other shares of the
table that it writes, and crates/tidemark/src/commands/each.rs:37 runs the parts as separate transactions, so the later one sees the earlier one's rows.
Right outcome: the effect of one statement, or 0A000 if it reads another part's share of the table that it writes.

No fault is needed. The control reads the same rows from a second table.
"""

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n" + "".join(
    f'[copies.{t}]\nA = ["B"]\nB = ["A"]\n' for t in ("legs", "twin")
)
ROWS = [("A", 1, "B", 100), ("B", 2, "A", 300)]
CASES = {
    "return legs": (
        "INSERT INTO legs SELECT destination, id + 100, port, price FROM SOURCE",
        sorted(ROWS + [("B", 101, "A", 100), ("A", 102, "B", 300)]),
    ),
    "shares of the total": (
        "UPDATE legs SET price = 100 * price / (SELECT sum(price) FROM SOURCE)",
        [("A", 1, "B", 25), ("B", 2, "A", 75)],
    ),
}

with cluster(CLUSTER) as (folder, sites):
    a, wrong = connect(sites["A"]), []
    for table in ("legs", "twin"):
        sql(a, f"CREATE TABLE {table} (port text, id integer, destination text, price integer, PRIMARY KEY (port, id))")

    def after(statement):
        for table in ("legs", "twin"):
            tidemark(folder, "each", f"DELETE FROM {table}", check=True)
            tidemark(folder, "each", f"INSERT INTO {table} VALUES {str(ROWS)[1:-1]}", check=True)
        if tidemark(folder, "each", statement).returncode == 0:
            return sql(a, "SET LOCAL tidemark.max_lag = 0; SELECT * FROM legs ORDER BY 1, 2")

    for name, (statement, expected) in CASES.items():
        if (control := after(statement.replace("SOURCE", "twin"))) != expected:
            not_staged(f"the control of '{name}' gave {control}")
        if (found := after(statement.replace("SOURCE", "legs"))) not in (None, expected):
            wrong.append(f"{name}: {found}, not {expected}")
verdict(bool(wrong), "; ".join(wrong) or "each had the effect of one statement, or was refused")
