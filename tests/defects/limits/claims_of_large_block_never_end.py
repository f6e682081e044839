"""After a block that has claimed very many rows is rolled back, `SKIP LOCKED` passes over those jobs for good, also after a
restart of the site.

No transaction is open, yet every worker is told that the queue is empty, and `NOWAIT` gets `55P03`. Every statement of the
block had succeeded.

Class: wrong
Promise: docs/queues.md, "A claim lasts until its transaction ends, or a `ROLLBACK TO` undoes its statement". "Those of a node
that dies, or is paused or cut off, expire after 10 to 15 s".
Cause: each statement commits its own claims (`claims::make`, crates/sql/src/claims.rs), and nothing bounds their sum. But
`Runner::settle_claims` (crates/session/src/claims.rs) and `expire_claims` (crates/front/src/claim_expiry.rs) each end all of a
claimant's rows in one transaction. That passes the limit on a transaction's rows, and its `54000` is ignored. So every node
tries again for ever, which also keeps a core busy and delays all other expiries. It takes 2,000,000 rows at most, whatever the
budget.
Right outcome: the jobs are free after the ROLLBACK, or 15 s later at most, as the control's are. A statement that would claim
too many may be refused.
"""

import contextlib
import time

from defaults import attempt, cluster, connect, connect_node, not_staged, sql, tidemark, verdict

STEP, STEPS = 350_000, 6
WORK = "SELECT count(*) FROM (SELECT id FROM jobs WHERE id < 10 FOR UPDATE SKIP LOCKED) free"


def claim_and_roll_back(steps):
    """How many rows the block has claimed."""
    with contextlib.closing(connect(site)) as block:
        sql(block, "BEGIN")
        claim = "SELECT count(*) FROM (SELECT id FROM jobs WHERE id >= %d AND id < %d FOR UPDATE SKIP LOCKED) mine"
        answers = [attempt(block, claim % (step * STEP, (step + 1) * STEP)) for step in range(steps)]
        sql(block, "ROLLBACK")
    return sum(answer[0][0] for answer in answers if isinstance(answer, list))


def free_within(seconds):
    deadline = time.monotonic() + seconds
    with contextlib.closing(connect_node(site, site["nodes"][0], 60)) as worker:
        while (answer := attempt(worker, WORK)) != [(10,)] and time.monotonic() < deadline:
            time.sleep(1)
    return answer


with cluster("[sites]\nA = 1\n", "--memory", "1280") as (folder, sites):
    site = sites["A"]
    connection = connect(site)
    sql(connection, "CREATE TABLE jobs (id int PRIMARY KEY, state text)")
    for step in range(STEPS):
        sql(connection, f"INSERT INTO jobs SELECT g, 'todo' FROM generate_series({step * STEP}, {(step + 1) * STEP - 1}) g")
    control = claim_and_roll_back(1), free_within(20)
    if control != (STEP, [(10,)]):
        not_staged(f"the control gave {control}")
    claimed, free = claim_and_roll_back(STEPS), free_within(35)
    after_restart = None
    if free != [(10,)]:
        tidemark(folder, "fault", "kill", "A-1")
        tidemark(folder, "fault", "start", "A-1")
        after_restart = free_within(35)
    verdict(
        free != [(10,)],
        f"after the rollback of {claimed} claims, a worker found {free} of 10 jobs free for 35 s, and {after_restart} 35 s after a restart; after {control[0]} claims it found all",
    )
