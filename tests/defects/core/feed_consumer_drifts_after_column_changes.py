"""A consumer that follows the feed by its cursor has other values than the table after a change of columns, and never gets 55T04.

Class: wrong
Promise: P30; docs/change-feed.md: "A consumer that keeps a cursor gets every change after it, or `55T04`. It never misses one in silence."
Known limit L6. The same page excuses it: "The feed has no changes of the schema".
Cause: ADD COLUMN and DROP COLUMN change only the catalog. Unlike an ALTER that rewrites rows, they take no `seq` and end no cursor.
Right outcome: the consumer ends with the table's rows, or is told: by 55T04, or by an entry of a new kind.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

CASES = {
    "control": "UPDATE {} SET price = 7",
    "rewrite (control)": "ALTER TABLE {} ALTER price TYPE text",
    "added": "ALTER TABLE {} ADD fee integer DEFAULT 25",
    "dropped": "ALTER TABLE {} DROP price",
    "replaced": "ALTER TABLE {0} DROP price; ALTER TABLE {0} ADD price integer DEFAULT 0",
}
wrong = []
with cluster("[sites]\nA = 1\n") as (folder, sites):
    a = connect(sites["A"])
    for n, (name, change) in enumerate(CASES.items()):

        def rows(n=n):
            (cursor := a.cursor()).execute(f"SELECT * FROM t{n}")
            return {row[1]: dict(zip([it[0] for it in cursor.description], row, strict=False)) for row in cursor}

        (
            sql(a, f"CREATE TABLE t{n} (port text, id integer, price integer, PRIMARY KEY (port, id))"),
            sql(a, f"INSERT INTO t{n} VALUES ('A', 1, 100)"),
        )
        mine, cursor = rows(), sql(a, f"SELECT tidemark.feed_cursor('t{n}', 'A')")[0][0]
        sql(a, change.format(f"t{n}")), sql(a, f"INSERT INTO t{n} (port, id) VALUES ('A', 2)")
        changes = attempt(a, f"SELECT op, new_row FROM tidemark.changes('t{n}', 'A', '{cursor}'::text, 100)")
        if changes == "55T04" or any(op not in ("insert", "update") for op, _ in changes):
            continue
        mine.update({row["id"]: row for _, row in changes})
        if mine != rows():
            wrong.append(f"{name}: the consumer has {mine[1]}, the table {rows()[1]}")
            if "control" in name:
                not_staged(wrong[-1])
verdict(bool(wrong), "; ".join(wrong) or "the consumer followed, or was told")
