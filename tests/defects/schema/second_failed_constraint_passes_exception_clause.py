"""In a DO block that tries two constraints on a large table, each with an EXCEPTION clause, only the first failure is caught. The second
ends the block with `23514`.

There is no fault and no other client. It works on a small table, in PostgreSQL, and before constraints were proved in steps.

Class: promise
Promise: docs/migrations.md, "These statements may be part of a larger transaction", with two exceptions that are not this.
Cause: `stepwise::prove` (crates/sql/src/ddl/stepwise.rs) leaves such a table to validations. `await_verdicts`
(crates/session/src/validation.rs) returns at the first that has failed, and a later failure is given to the client without another run.
Right outcome: the block succeeds, as it does in the controls: on a small table, and with one constraint.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def try_checks(table, *columns):
    tries = [f"BEGIN ALTER TABLE {table} ADD CHECK ({it} > 0); EXCEPTION WHEN check_violation THEN NULL; END;" for it in columns]
    return attempt(connection, f"DO $$ BEGIN {' '.join(tries)} END $$")


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    for table, rows in ("small", 10), ("large", 100_000):
        sql(connection, f"CREATE TABLE {table} (id int PRIMARY KEY, weight int, price int)")
        sql(connection, f"INSERT INTO {table} SELECT g, {rows} - g, {rows} - g FROM generate_series(1, {rows}) g")
    controls, seen = (
        [try_checks("small", "weight", "price"), try_checks("large", "weight")],
        try_checks("large", "weight", "price"),
    )
if controls != [-1, -1]:
    not_staged(f"the controls got {controls}")
verdict(seen != -1, f"a block that catches two failed constraints on 100,000 rows got {'no error' if seen == -1 else seen}")
