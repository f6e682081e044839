# A block that read `tidemark.copies` and wrote always got `40001`

**How it showed.** So did one that read `tidemark.sequence_blocks` and then drew a value.

**Cause.** The first shows positions and lags, which change with time alone. The second shows a counter that the block itself
moves, outside its transaction. So no replay gave the same answer.

**Fix.** The call keeps what it showed, and its replay shows the same, as for `last_value`.

**Test.** `a_block_that_has_seen_the_state_of_its_copies_can_write` in `crates/tidemark/tests/sessions/freshness.rs`, and
`a_block_that_has_seen_the_sites_blocks_can_draw_and_commit` in `sequences.rs`.

**Cost.** Neither answer is checked at COMMIT. A new optional field in a program, with all the rows of `tidemark.copies` for each
statement that read it.
