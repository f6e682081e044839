# One query overflowed a node's stack

**How it showed.** A SELECT of 21 KB from a role with no rights aborted every node that it was sent to.

**Cause.** Pushing a condition into a subquery wraps it once for each column that it reads, at each level. 1,600 columns through 45 levels
made it 72,000 deep, and the passes over expressions rely on a bounded depth.

**Fix.** `sql/src/compile/copies.rs` adds up the levels that planning adds to a statement, and past 256 the statement gets `54001`. Leaving
the condition outside instead would change how often volatile functions are called.

**Test.** `pushing_a_condition_down_makes_it_no_deeper_than_the_stack_allows` in `crates/tidemark/tests/sessions/limits.rs`.

**Cost.** A statement whose pushed conditions read more than 256 columns, over all levels, is refused. Only subqueries with volatile or
costly outputs count.
