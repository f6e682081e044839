"""After `ADD COLUMN ... DEFAULT nextval(...)`, `currval` silently gives the value from before that statement.

Class: wrong
Promise: "A statement that succeeds has PG's rows and effects."
Cause: `rewrite` (crates/sql/src/ddl/rewrite.rs) copies the rows by `Statement::query`, whose draws do not reach the session's `currval`.
Right outcome: the largest new id, as in PostgreSQL 15, or a refusal.
The control draws the same values in an UPDATE.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def after(text, column):
    sql(connection, text)
    return attempt(connection, "SELECT currval('ids')"), sql(connection, f"SELECT max({column}) FROM cargo")


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    sql(connection, "CREATE SEQUENCE ids; CREATE TABLE cargo (a bigint); INSERT INTO cargo VALUES (0), (0), (0)")
    current, largest = after("UPDATE cargo SET a = nextval('ids')", "a")
    if current != largest:
        not_staged(f"the control gave {current} and {largest}")
    current, largest = after("ALTER TABLE cargo ADD b bigint DEFAULT nextval('ids')", "b")
    verdict(current != largest and not isinstance(current, str), f"currval gave {current}, and the last value drawn is {largest}")
