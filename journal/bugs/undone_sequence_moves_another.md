# A rolled-back sequence moved another

**How it showed.** One block made a sequence and set it to 500, and another client made a sequence meanwhile. After the block's
ROLLBACK, that other sequence gave 501. The same happened within a block, to a sequence or RESTART that followed a ROLLBACK TO.

**Cause.** A rollback keeps a forward `setval`, and found its sequence by serial. A serial that is rolled back is given out again.

**Fix.** A counter that the transaction has made or restarted also goes by the statement that did so (`note_start`).

**Test.** `a_sequence_that_is_rolled_back_moves_none_that_takes_its_place` in `crates/tidemark/tests/sessions/sequences.rs`.

**Cost.** A `setval` that is made good only after COMMIT, as under a READ ONLY savepoint, is not kept for a sequence that its own block made.
