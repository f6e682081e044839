# ROLLBACK was refused in a block that was full

**How it showed.** With a savepoint, every message got `54000`, and the block kept its locks.

**Cause.** Room was reserved for each message before it was read.

**Fix.** A short message that does not fit is read all the same, and refused unless it is COMMIT, ROLLBACK or ROLLBACK TO.

**Test.** `a_block_that_is_full_can_be_rolled_back` in `crates/tidemark/tests/sessions/messages.rs`.

**Cost.** None known.
