"""`tidemark each` accepts an INSERT whose LIMIT picks other rows at each site, and so stores more rows than the limit.

Class: wrong
Promise: docs/scope.md: "a statement whose parts could bear on each other gets `0A000` at every site, with no effect".
Cause: crates/sql/src/run/agreement.rs does not ask whether the order under a LIMIT is full, nor whether its condition is the same at every site.
Right outcome: one row, or 0A000. The control has a full order.
"""

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

TOML = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n" + "".join(
    f'[copies.{t}]\nA = ["B"]\nB = ["A"]\n' for t in ("old", "new")
)

with cluster(TOML) as (folder, sites):
    a = connect(sites["A"])
    for table in ("old", "new"):
        sql(a, f"CREATE TABLE {table} (port text, id int, PRIMARY KEY (port, id))")
    tidemark(folder, "each", "INSERT INTO old VALUES ('A', 1), ('B', 1)", check=True)

    def stored(order):
        tidemark(folder, "each", "DELETE FROM new", check=True)
        tidemark(folder, "each", f"INSERT INTO new SELECT port, id FROM old {order} LIMIT 1")
        return sql(a, "SET LOCAL tidemark.max_lag = 0; SELECT count(*) FROM new")[0][0]

    if stored("ORDER BY port, id") != 1:
        not_staged("the control did not store one row")
    counts = {
        order: stored(order) for order in ("", "ORDER BY id", "GROUP BY 2, 1", "WHERE port >= current_setting('tidemark.site')")
    }
verdict(max(counts.values()) > 1, f"LIMIT 1 stored {counts}")
