"""While 4,000 jobs at the head of a queue are claimed, each further `SKIP LOCKED` takes seconds, and the site gives out a fraction of
the 100 jobs a second that 50 workers ask for. It is enough that one idle block holds those claims.

Class: promise
Promise: docs/queues.md, workers get different rows "without waiting for each other", and a claim costs "one more commit". No limit on
claims is stated. docs/limits.md lists the statements that may wait for over 2 s, and this is not one.
Cause: `Claiming::is_free` (crates/sql/src/claims.rs) reads a claim for each row that is skipped. From a thousand or two on, that passes
`serial_units_max`. Each claim is then a long write (crates/core/src/leader/commit/long.rs) that conflicts with every other, so they take
the site in turn, with a rest after each. It is the cliff of `dead_sessions_slow_every_advisory_lock`, reached by another read.
Right outcome: a claim takes tens of milliseconds, as in the control with 400 jobs claimed.
"""

import random
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from defaults import attempt, cluster, connect, not_staged, sql, verdict

CLAIM = "SELECT id FROM jobs WHERE state = 0 ORDER BY id LIMIT {} FOR UPDATE SKIP LOCKED"


def work(site, until):
    connection, waits = connect(site), []
    while time.monotonic() < until:
        time.sleep(random.random())
        began = time.monotonic()
        job = attempt(connection, "BEGIN; " + CLAIM.format(1))
        waits.append(time.monotonic() - began)
        attempt(connection, f"UPDATE jobs SET state = 1 WHERE id = {job[0][0]}; COMMIT" if isinstance(job, list) else "ROLLBACK")
    return waits


def run(claimed):
    with cluster("[sites]\nA = 3\n") as (_, sites), ThreadPoolExecutor(50) as pool:
        batch = connect(sites["A"])
        sql(batch, "CREATE TABLE jobs (id int PRIMARY KEY, state int); CREATE INDEX ON jobs (state, id)")
        sql(batch, "INSERT INTO jobs SELECT g, 0 FROM generate_series(1, 20000) g")
        sql(batch, "BEGIN; " + CLAIM.format(claimed))
        until = time.monotonic() + 10
        waits = sum(pool.map(lambda _: work(sites["A"], until), range(50)), [])
        return len(waits), statistics.median(waits), max(waits)


control, seen = run(400), run(4000)
if control[1] > 0.1:
    not_staged(f"the control's claims took {control[1]:.2f} s")
words = "%d claims, with a median of %.3f s and at most %.1f s"
verdict(seen[1] > 0.5, f"behind 4,000 claims: {words % seen}; behind 400: {words % control}")
