# A block's second setval made a sequence give values twice

**How it showed.** With a sequence at 100, a block set it to 200 and then to 100. Another client drew 101, the block committed, and 101 was given again.

**Cause.** The [check at COMMIT](setval_in_block_gives_values_twice.md) looked only at the first `setval`. Later ones found the transaction's own counter, which nobody else moves.

**Fix.** A transaction remembers the counter that the others see. Each `setval` and forward RESTART is checked against that, also when it is made again after a ROLLBACK TO.

**Test.** `a_blocks_second_setval_gives_no_value_again_that_others_have_drawn_since` in `crates/tidemark/tests/sessions/sequences.rs`.

**Cost.** Such a block gets `40001`.
