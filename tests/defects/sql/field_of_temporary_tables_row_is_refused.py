"""A field of a temporary table's whole row can no longer be read through a subquery, `lag`, `array_agg` or `unnest`.

Class: promise. All of these worked until such a row got the type `record`. The manual names that type, but no refusal.
Promise: "That covers joins, windows, WITH, ... temporary tables", and docs/reports.md: "The table can be written, read, indexed".
Cause: crates/sql/src/compile/row_value.rs gives the row the type `record`, which has no fields once it has passed through an expression.
Right outcome: the rows that a lasting table gives, as in PostgreSQL 15.
The control is a lasting table.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

QUERIES = [
    "SELECT (lag(t) OVER (ORDER BY id)).rate FROM {} t ORDER BY id",
    "SELECT ((array_agg(t ORDER BY id DESC))[1]).rate FROM {} t",
    "SELECT (whole).rate FROM (SELECT t AS whole FROM {} t) s ORDER BY 1",
    "SELECT u.rate FROM (SELECT array_agg(t) AS list FROM {} t) s, unnest(list) u ORDER BY 1",
]


def answers(kind, table):
    sql(connection, f"CREATE {kind} TABLE {table} (id int PRIMARY KEY, rate int); INSERT INTO {table} VALUES (1, 10), (2, 20)")
    return [attempt(connection, query.format(table)) for query in QUERIES]


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    control = answers("", "rates")
    if any(isinstance(it, str) for it in control):
        not_staged(f"the control gave {control}")
    seen = answers("TEMP", "draft")
    verdict(seen != control, f"a lasting table gave {control}, and a temporary one {seen}")
