# An advisory lock moved a read away from `tidemark.at`

**How it showed.** After taking a lock, the transaction read the newest rows.

**Cause.** `restart_from` replaced the exact snapshot by an ordinary one.

**Fix.** It leaves a transaction under `tidemark.at` where it is. That also covers the queue for rows.

**Test.** `a_lock_does_not_move_a_read_from_the_position_that_it_has_named` in `crates/tidemark/tests/sessions/locks.rs`.

**Cost.** Under `tidemark.at` a lock does not show what its earlier holders committed.
