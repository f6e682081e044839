"""A temporary table that has grown beyond one transaction's limit can be neither truncated nor dropped: both compute for seconds
and get `54000`.

When its session has gone, other sessions' `CREATE TEMP TABLE` pay for its rows: they take seconds each, and some get `57014`.

Class: promise
Promise: docs/reports.md, "The table can be written, read, indexed, truncated and dropped". docs/limits.md has no limit on such
a table's size, and an ordinary table of the same size is truncated and dropped at once. It means what it does in PostgreSQL
15.
Cause: `temporary::clear` (crates/sql/src/temporary.rs) deletes every row and index entry in the statement's own transaction,
with no budget, so the limit on a transaction's writes applies to the whole table. `temporary::sweep` then deletes 8 MiB of
keys inside another session's claim of its lock (`Claim::make`, advisory.rs), as a long write that conflicts with every other
session's renewal. It takes 2,000,000 rows and index entries, whatever the budget: here 550,000 rows with three indexes.
Right outcome: TRUNCATE and DROP TABLE succeed, as they do for the ordinary table.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n", "--memory", "1280") as (folder, sites):
    connection, seen = connect(sites["A"]), {}
    for name, kind, rows in [("ordinary", "", 550_000), ("small", "TEMP", 50_000), ("large", "TEMP", 550_000)]:
        sql(connection, f"CREATE {kind} TABLE {name} (id int PRIMARY KEY, voyage int, customer int, slot int)")
        for column in ("voyage", "customer", "slot"):
            sql(connection, f"CREATE INDEX ON {name} ({column})")
        for first in range(0, rows, 50_000):
            sql(connection, f"INSERT INTO {name} SELECT g, g, g, g FROM generate_series({first}, {first + 49_999}) g")
        seen[name] = [attempt(connection, f"{verb} {name}") for verb in ("TRUNCATE", "DROP TABLE")]
    if not (seen["ordinary"] == seen["small"] == [-1, -1]):
        not_staged(f"the controls got {seen}")
    verdict(
        seen["large"] != [-1, -1],
        f"TRUNCATE and DROP TABLE of a temporary table with 550,000 rows gave {seen['large']}; an ordinary one of that size, and a small temporary one, gave no error",
    )
