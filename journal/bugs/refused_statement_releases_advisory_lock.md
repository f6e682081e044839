# Statements that were refused had released their lock

**How it showed.** `UPDATE ...; SELECT pg_advisory_unlock(7)` got `55T01`, yet another session could then take the lock.

**Cause.** An unlock took effect as soon as a run came upon it, which is even before the write commits.

**Fix.** Each hold notes which call took it and which released it. When the run has concluded, `conclude_lock_calls`
(`session/src/locks.rs`) keeps what the client is told has run, and undoes the rest. So a lock is released after the commit.

**Test.** `an_unlock_that_its_client_is_not_told_of_does_not_happen` in `crates/tidemark/tests/sessions/locks.rs`.

**Cost.** Statements that are sent together keep a lock until they are all answered. So unlocking one key and then waiting for
another in one string can give `40P01`, and one statement cannot take and release more than 1,024 locks.
