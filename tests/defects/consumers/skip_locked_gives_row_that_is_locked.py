"""`SKIP LOCKED` and `NOWAIT` hand out a job that another open block has taken by a plain `FOR UPDATE`, and a plain `FOR UPDATE`
passes a claim, and both blocks commit, so the job is done twice.

Each worker only logs its run, and leaves the job's row as it is, as one does that uses the row as a mutex.

Class: wrong
Promise: docs/sql.md: "A statement that succeeds has the rows and effects that it has in PostgreSQL 15". There the second
worker gets no row, `55P03`, or waits. docs/queues.md admits "Only these two clauses take or see claims", but the last release
refused both clauses with `0A000`.
Cause: a claim (crates/executor/src/claims.rs) and a plain FOR UPDATE's place in a row's line
(crates/core/src/leader/commit/row_queues.rs) are two mechanisms, and neither looks at the other.
Right outcome: the second worker gets no row or an error, or waits for the first, or one of the two cannot commit.
The control has `SKIP LOCKED` on both sides.
"""

import time
from concurrent.futures import ThreadPoolExecutor, wait

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def both_do_job(k, first_way, second_way):
    first, second = connect(sites["A"]), connect(sites["A"])
    take = f"SELECT id FROM jobs WHERE id = {k} FOR UPDATE "
    sql(first, f"INSERT INTO jobs VALUES ({k})")
    time.sleep(0.3)
    sql(first, "BEGIN")
    sql(second, "BEGIN")
    if sql(first, take + first_way) != [(k,)]:
        not_staged("the first worker got no job")
    taking = pool.submit(attempt, second, take + second_way)
    is_at_once = bool(wait([taking], 0.7).done)
    attempt(first, f"INSERT INTO runs VALUES ({k}, 1)")
    attempt(first, "COMMIT")
    if taking.result() == [(k,)] and is_at_once:
        attempt(second, f"INSERT INTO runs VALUES ({k}, 2)")
    attempt(second, "COMMIT")
    return sql(first, f"SET tidemark.max_lag = 0; SELECT count(*) FROM runs WHERE job = {k}") == [(2,)]


CASES = [("", "SKIP LOCKED"), ("", "NOWAIT"), ("SKIP LOCKED", ""), ("NOWAIT", "")]
with cluster("[sites]\nA = 1\n", "--memory", "128") as (folder, sites), ThreadPoolExecutor(1) as pool:
    sql(
        connect(sites["A"]),
        "CREATE TABLE jobs (id int PRIMARY KEY); CREATE TABLE runs (job int, worker int, PRIMARY KEY (job, worker))",
    )
    if both_do_job(0, "SKIP LOCKED", "SKIP LOCKED"):
        not_staged("the control's job was done twice")
    twice = [" then ".join(it or "plain" for it in ways) for k, ways in enumerate(CASES, 1) if both_do_job(k, *ways)]
verdict(bool(twice), f"both workers held the job at once, and committed, in {len(twice)} of {len(CASES)} cases: {twice}")
