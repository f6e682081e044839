# A write under a lost lock committed, if the lock was released in the same transaction

**How it showed.** A paused holder's `UPDATE ...; SELECT pg_advisory_unlock(1)` overwrote the new holder's row.

**Cause.** The commit checked the holder only if the session still had locks, and the unlock came first.

**Fix.** A lock is released only after the run has concluded, so the commit checks it. If an open block that has written unlocks,
the session first asks whether it still had the lock. Unless the answer is yes, the lock stays until COMMIT, which checks it. The
check now names the locks, so that a write in doubt cannot commit after one of several was released.

**Test.** `a_write_under_a_lost_lock_does_not_commit_although_the_lock_is_then_released` in
`crates/tidemark/tests/sessions/locks.rs`. The write in doubt was found by reading, and has no test.

**Cost.** One more round trip for an unlock in a block that has written. A new field in a program.
