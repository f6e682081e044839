# Long writes on a hot row were refused if many arrived together

**How it showed.** 24 writes that each computed for 0.3 s from a hot row arrived at once, with no fault and no `statement_timeout`. Over half got `57014` (P131).
With two lanes three writes were enough, and some were refused after only 6 to 9 s. In the simulator even one was, after 3.9 s, and so were most of 60 writes of 50 ms.

**Cause.** There were three.

- The site gives a fifth of its time to runs that have it to themselves, and each [waited for 15 s at most](second_long_write_is_refused.md), however well the queue moved.
- A brief run's wait for the site, and any run's wait for a thread, counted against the 2 s for other nodes.
- The early refusals. A write that reads another site's late row and writes an early one needs both a turn and a fence. The holder could grant the fence from after the turn.
  A short transaction then runs again, and so gets a new turn. A long one could not run again until it had a turn. It waited out its 2 s, holding the fence.

**Fix.** In `core/src/leader/commit/long.rs`. Transactions that compute queue for the site and for threads, oldest first, and the 15 s begin again whenever an older one ends.
The leader tells the client's node which requests are in that queue, or the node would give up on them after a minute. A run that has lost its turn is judged again
without running, which gets it a new turn. That cannot commit it: it lacks a copy, and `commit` asserts that it does not.

**Test.** `simulator/tests/promises/lanes/long_writes.rs`, and `tests/defects/reads/queued_long_writes_are_refused.py`.

**What is left.** The promised second is by the clock. The script says `NOT STAGED` if a write is refused and the node's log shows a run that took a second even for its share of the processors.
A review found four gaps, which are fixed: [crowded runs](crowded_long_writes_are_refused.md), [large writes](large_write_is_left_out_of_queue.md),
[large requests](queued_large_request_ends_unknown.md) and [a lost cancel](lost_cancel_leaves_write_queued.md).

**Cost.** Such a write now waits where it was refused: five times as long as all those ahead of it compute, or ten times if they need fences. A role with many connections can make that
minutes, and `statement_timeout` bounds it. Other writes keep four fifths of the site's time. A waiting transaction keeps the memory of its last run until its turn.
`GatewayMessage::Returned` has one more field, which an older node skips.
