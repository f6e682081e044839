# `lock_timeout` failed locks that conflicted with none

**Found by** an independent test of the fixes to slots and locks.

**How it showed.** Two `FOR SHARE` blocks, a lock after another's `ROLLBACK TO`, and two `LIMIT 1` locks on different rows got `55P03`. d35c3701 let each succeed.

**Cause.** [An earlier fix](for_update_ignores_lock_timeout.md) turned any wait in a row's line into that error. The line has no strengths, outlasts a `ROLLBACK TO`, and has rows that a query only may come to.

**Fix.** The setting ends the wait without an error, and [COMMIT decides](../ended-locks.md). An exact `55P03` would need each holder to tell the leader of its locks after every statement and `ROLLBACK TO`.

**Cost.** Where the locks do conflict, the waiter gets no `55P03` as it does in PostgreSQL. The second to commit gets `40001`, and that may be the earlier holder.

**Test.** `tests/defects/consumers/lock_timeout_fails_locks_that_do_not_conflict.py`, and `lock_timeout_ends_the_wait_for_a_row`, which now expects the end of the wait and one winner, in place of `55P03`.
