"""With `lock_timeout = '100ms'`, a second `SELECT ... FOR UPDATE` of a row waits a second and then gets the row while the first
block is still open, and both commit.

Class: wrong
Promise: docs/sql.md: "A statement that succeeds has the rows and effects that it has in PostgreSQL 15 ... Whatever is not
supported gets SQLSTATE `0A000`". There the second gets `55P03` after 100 ms. docs/hot-rows.md admits that "A place in the line
lasts 1 s", and docs/settings.md that `lock_timeout` "Bounds only the wait for an advisory lock". But nothing tells the client
that two sessions are inside the section that the row guards.
Cause: a plain FOR UPDATE only queues at the leader (crates/core/src/leader/commit/row_queues.rs), for a place that expires,
and takes no claim. Only crates/session/src/locks.rs reads `lock_timeout`.
Right outcome: the second gets `55P03`, or one of the two cannot commit.
The control guards the same section with an advisory lock.
"""

import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def both_enter(k, lock):
    first, second = connect(sites["A"]), connect(sites["A"])
    sql(second, "SET lock_timeout = '100ms'; SET statement_timeout = '10s'")
    sql(first, "BEGIN")
    sql(second, "BEGIN")
    sql(first, lock)
    began = time.monotonic()
    got, took = attempt(second, lock), time.monotonic() - began
    for worker, connection in enumerate((first, second)):
        attempt(connection, f"INSERT INTO runs VALUES ({k}, {worker})")
        attempt(connection, "COMMIT")
    runs = sql(first, f"SET tidemark.max_lag = 0; SELECT count(*) FROM runs WHERE job = {k}")[0][0]
    return runs == 2, f"the second got {got} after {took:.1f} s, and {runs} committed"


with cluster("[sites]\nA = 1\n", "--memory", "128") as (folder, sites):
    sql(
        a := connect(sites["A"]),
        "CREATE TABLE jobs (id int PRIMARY KEY); CREATE TABLE runs (job int, worker int, PRIMARY KEY (job, worker))",
    )
    sql(a, "INSERT INTO jobs VALUES (1)")
    control, seen = both_enter(0, "SELECT pg_advisory_xact_lock(1)"), both_enter(1, "SELECT id FROM jobs WHERE id = 1 FOR UPDATE")
if control[0]:
    not_staged(f"in the control {control[1]}")
verdict(seen[0], f"{seen[1]}; with an advisory lock {control[1]}")
