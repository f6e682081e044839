"""`tidemark each` lets one site's part read another's writes through the change feed of the table that it writes.

Class: wrong
Promise: docs/scope.md: it may not "read a table that it writes in a function, or without joining it on the owner column".
Cause: `reads_no_other_part` (crates/sql/src/run/parts.rs:56) looks at reaches and routines. `tidemark.changes` is neither.
Right outcome: both ports get the same value, or 0A000. The control reads another table's feed.
"""

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

TOML = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n" + "".join(f'[copies.{t}]\nA = ["B"]\n' for t in "tsu")


def rows_after(table, feed):
    """Gives each port's row 1 the number of updates that A has had so far."""
    count = f"(SELECT count(*) FROM tidemark.changes('{feed}', 'A', 0, 1000) WHERE op = 'update')"
    tidemark(folder, "each", f"UPDATE {table} SET v = {count} WHERE v IS NOT NULL")
    return sql(b, f"SET LOCAL tidemark.max_lag = 0; SELECT port, v FROM {table} WHERE id = 1 ORDER BY port")


with cluster(TOML) as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    for table in "tsu":
        sql(a, f"CREATE TABLE {table} (port text, id int, v int, PRIMARY KEY (port, id)); INSERT INTO {table} VALUES ('A', 1, 0)")
        # The rows before row 1 only make B's part the slower.
        sql(b, f"INSERT INTO {table} SELECT 'B', n, CASE n WHEN 1 THEN 0 END FROM generate_series(-60000, 1) n")
    if any(rows[0][1] != rows[1][1] for rows in [rows_after("s", "u") for _ in range(5)]):
        not_staged("the control's ports differ")
    wrong = [rows for rows in [rows_after("t", "t") for _ in range(10)] if rows[0][1] != rows[1][1]]
verdict(bool(wrong), f"one uncorrelated subquery gave the ports different values: {wrong[:2]}")
