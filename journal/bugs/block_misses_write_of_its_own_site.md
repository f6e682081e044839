# At a follower, a block's write missed a row that its site had acknowledged

**How it showed.** `BEGIN; DELETE ...` said 0 rows and committed, and an INSERT got a false `23503`, just after the row was
acknowledged at another node.

**Cause.** A block's snapshot starts at its node's view. Only a block that had written went to the leader, so a statement that
changed no row or failed was never checked.

**Fix.** `State::Confirming` (`session/src/transaction/states.rs`): the first time that a statement which can write fails or
changes nothing, the session asks the leader for its position, and runs the transaction again with that as its `tidemark.after`.

**Test.** `a_write_at_a_follower_sees_the_rows_and_the_schema_that_its_site_has_acknowledged` in
`crates/tidemark/tests/sessions/trailing.rs`.

**Cost.** One round trip to the leader and one more run, at most once in a transaction, when a write fails or changes no row. Such
a statement is now refused (`55T01`, `55T02`) where a successful write would be, and gets `40001` at once if an earlier answer has
changed.
