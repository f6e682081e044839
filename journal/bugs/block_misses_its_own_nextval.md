# A block's `last_value` lacked its own `nextval`

**How it showed.** It showed an older value, and a block that inserted and read it got `40001` on every try.

**Cause.** Values are reserved by a transaction of their own, after the snapshot and before the replay.

**Fix.** `last_value` is at least the transaction's own last draw. The call keeps what it showed, and a replay shows the same: as
in PostgreSQL, a counter is outside transactions.

**Test.** `a_block_sees_its_own_draws_in_last_value_and_commits` in `crates/tidemark/tests/sessions/sequences.rs`.

**Cost.** A `last_value` that a block has seen is not checked at COMMIT.
