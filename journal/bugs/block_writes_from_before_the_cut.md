# During a cut, a block's write was answered from before the cut

**How it showed.** Beside a stalled copy, or at a node that was cut off, a DELETE in a block missed the connection's own row and
committed.

**Cause.** The snapshot moved back for the stalled copy although the statement wrote, and one that changed nothing never reached
the leader, which would have refused it.

**Fix.** `State::Confirming` (`session/src/transaction/states.rs`): the first time that a statement which can write fails or
changes nothing, the session asks the leader for its position, and runs the transaction again with that as its `tidemark.after`. A
cut-off node cannot ask, and that demand does not give way to a stalled copy.

**Test.** `a_node_that_is_cut_off_refuses_a_write_that_would_fail_or_change_nothing` and
`a_write_in_a_block_is_not_answered_from_before_its_copy_stalled` in `crates/tidemark/tests/sessions/trailing.rs`.

**Cost.** One round trip to the leader and one more run, at most once in a transaction, when a write fails or changes no row. Such
a statement is now refused (`55T01`, `55T02`) where a successful write would be, and gets `40001` at once if an earlier answer has
changed.
