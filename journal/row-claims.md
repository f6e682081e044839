# Claims on rows

**The problem.** Of five stock job queues, four needed `FOR UPDATE SKIP LOCKED`. A block holds no lock here: it reads a snapshot, and its statements run
again at COMMIT. That gives a queue three faults:

1. Every worker's snapshot shows the same first job, and all but one get `40001` after doing it.
2. The queue behind a plain `FOR UPDATE` keeps a place for one second, in the leader's memory. A job may take an hour, and leaders die.
3. A replay of `ORDER BY id LIMIT 1` gives another row as soon as an earlier job is added or released, although nothing is wrong.

## Who decides

| option | why not |
| --- | --- |
| Lengthen the leader's leases | They are lost with the leader, so a failover would hand every running job out again. They also stop the site's clock. |
| Run on the snapshot, and ask the leader for the rows found, as advisory locks do | All idle workers find the same row. The last of n needs n tries, each a commit. |
| Claims in a new kind of log event | A new state in the core, in its snapshots and in its comparisons, for what a row already gives. |
| **Run the statement at the leader, take its writes back, and commit only rows that record its claims** | Chosen. |

The leader runs one transaction at a time, so one trip always gets a free row. A forwarded block already sent statements to a leader without effect, so the
session needed no new state, and claims at another port came with it. The core knows nothing of claims.

A statement first runs on its snapshot, and leaves for the leader only when it comes to take a row. So nothing need be known of it beforehand, which covers
triggers and `EXECUTE`, and a poll of an empty queue writes nothing.

## What a replay checks

A call keeps the keys that it **took**, and its replay skips every other row. Keeping those that it *skipped* would be closer to the serial order, but then each
new job with a higher priority fails every running worker. The rows taken are still read, filtered and shown again, so a job that was cancelled meanwhile fails its worker.
The same list serves `NOWAIT`, whose error then repeats under a savepoint without any special case.

## Expiry

A run has no clock, and a wall clock that is wrong must not end claims. So a claimant's node rewrites a lease every 2 s, and each node's background task
deletes the claims whose lease it has seen unchanged five times. A transaction under 2 s never writes a lease. COMMIT deletes each claim, and fails if one is not its own,
which is the whole argument for safety.

## What is left

A write does not wait for a claim, and a plain `FOR UPDATE` takes none. Either would put a read or a commit on the path of bookings that use no queue.
Instead [only one of them commits](ended-locks.md).
Claims are each site's own, so a group's members do not see each other's. In the group's own fragment they would, for a round trip each, but changes of placement would have to fill that.

## Speed

Eight procrastinate workers ran 10,000 jobs, on four cores of a crowded machine that they shared with one node or with PostgreSQL 15. Runs of one build differ by 15%.
A job is two blocks, and so three commits here, against two there.

| step | jobs a second | PostgreSQL, just before or after |
| --- | --- | --- |
| Claims alone | 18 | 1,379 |
| [An index that serves `priority DESC, id`](mixed-orders.md) | 558, 570 | 1,379 |
| A claim's entry waits for no company, and the statement does not run again on its snapshot after it has drawn its ids | 546, 629 | 1,456 |
| Claims are not run ahead, and the listeners' task pauses after a look in vain | 517 | 1,010 |
| The same, later, with the machine less crowded | 645, 613 | 1,304, 1,376 |

I took the entries' cadence for the limit, and was wrong: the third step's gain is lost in the noise. With `pgbench` in place of Python, the last two together took 590 to 694, where PostgreSQL
does 2,970. Before the last, runs ahead took a quarter of the node's CPU, and at a queue's head nearly all are wasted.

That is 45 to 49% of PostgreSQL's rate, short of the half that was wanted. A later look, with eight worker processes and a plain build, gave less, and one more guess failed:

| the data is on | PostgreSQL | Tidemark | with no wait for company while most commits are a queue's |
| --- | --- | --- | --- |
| a disk that others were using | 1,031, 1,035 | 399, 422 | 400, 362 |
| a disk, on a fuller machine | 633, 658 | 324, 309 | |
| tmpfs | 1,710, 1,743 | 563 | 587, 551 |

A COMMIT took 3 ms, and on a crowded machine requests gather for 4, so I blamed the cadence again. That change was committed and reverted. With it all four cores were full,
and the node took 2.4 ms of CPU for a job, where PostgreSQL and its workers together take 2.3. Half of that is SQL, and no function has over 3%.

| 10,000 jobs, with a kill a third of the way | left `doing` | after procrastinate's retry of stalled jobs |
| --- | --- | --- |
| Three nodes, the workers on the two that live | 0, and no worker died | Each ran once. |
| Three nodes, the workers on the killed leader | 2 | All succeeded. Those two ran twice. |
| PostgreSQL, stopped with `-m immediate` and started again | 1 | All succeeded. That one ran twice. |

So a job stays `doing` when its worker loses the connection, on either server. An earlier trial on the leader left four, of which one had not run.

**What stands in the way** is that each statement runs three times: on the snapshot, for the claim or for its ids, and at COMMIT. The leader's thread has three of a job's six runs, each with five partial indexes,
a foreign key and a trigger. With one client a COMMIT takes 0.8 to 0.9 ms against 0.3, and with eight that thread is 65% busy. A COMMIT could keep the claiming run, if nothing that it has read has changed.
