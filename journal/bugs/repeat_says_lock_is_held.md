# A repeat said that an advisory lock was taken, without taking it

**How it showed.** A repeat of `pg_try_advisory_lock` on a new connection gave `true` while another session held the lock.

**Cause.** The recorded answer was given before the lock was asked for.

**Fix.** A transaction that took or released a session's lock records no answers, so its repeat gets `55T05`.

**Test.** `a_repeat_is_not_told_that_it_has_taken_a_lock` in `crates/tidemark/tests/sessions/locks.rs`.

**Cost.** Such a repeat did not get the first answer. [Now it makes the lock's call itself](like_request_is_told_it_committed.md), and gets `55T05` only if that fails.
