# The examples stayed with a node that was lost

**How it showed.** They waited for ever for a paused node, and repeated on one that was cut off.

**Cause.** None limited the wait for an answer, and a shared pool gave the same node again.

**Fix.** All four have a pool for each node and wait 5 s for an answer. After a lost connection, `40003` or `55T01` they move to
the next node.

**Test.** `four_drivers_leave_a_node_that_is_cut_off_or_silent` in `crates/tidemark/tests/examples.rs`.

**Cost.** The programs are longer.
