"""A field of a temporary table's whole row cannot be read through a subquery that has another `record` too.

Class: promise
Promise: docs/reports.md: "The table can be written, read, indexed".
Cause: crates/sql/src/compile/row_value.rs knows which shapes a statement's records have, but not which value has which.
Right outcome: the row that a lasting table gives, as in PostgreSQL 15.
The control is a lasting table.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def answer(kind, table):
    sql(connection, f"CREATE {kind} TABLE {table} (id int PRIMARY KEY, rate int); INSERT INTO {table} VALUES (1, 10)")
    return attempt(connection, f"SELECT (whole).rate FROM (SELECT t AS whole, ROW(id, 7) AS other FROM {table} t OFFSET 0) s")


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    control, seen = answer("", "rates"), answer("TEMP", "draft")
if control != [(10,)]:
    not_staged(f"the control gave {control}")
verdict(seen != control, f"a temporary table gave {seen}")
