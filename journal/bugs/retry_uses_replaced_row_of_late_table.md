# A block's retry commits on a replaced row of a late table

**How it showed.** At B, `BEGIN; UPDATE` of a hot row of its own; `SELECT` of A's row of a late table; `COMMIT` went by a row whose replacement A had answered before the `BEGIN`, 6 times
of 6. Before it, a block with the same first statement had got `40001`. So did 1 of 2 retries of one and the same block, which read A's row and then locked its own.

**Cause.** A transaction that consults a late table waits for its site's clock. A retry's lease stops that clock, so its COMMIT was excused, on the ground that the request for the lease
had waited. That request waits only if its rehearsal consults the table. The rehearsal may be another block's, or may end before the first write.

**Fix.** Nothing is excused. The COMMIT needs the clock to have reached the moment at which its lease was asked for, which it has if that request waited. The rows that a retry queues for count
as written, so that it does wait there.

**Test.** `a_retry_sees_the_answered_writes_of_an_unawaited_table_that_its_first_try_did_not_read` in `crates/tidemark/tests/sessions/replaced_plans.rs`.

**Cost.** A retry that consults a late table which its last try did not read waits at COMMIT, and may lose again. Nothing changes for a booking in one statement.

**Later.** In seed 911 the COMMIT of a retry counted from its request for a lease that did not stop the clock, and so missed a write that was answered in between. Only a lease
that stops the clock now has that effect. The simulator's checker takes every COMMIT for a transaction that has just begun, so it may yet object to one of those.
