# A setval in a block made a busy sequence give values twice

**How it showed.** A client drew 60 values quickly. A block called `setval('s', 60)`, the client drew 61, the block committed, and 61 was given again.

**Cause.** The [check at COMMIT](setval_in_block_gives_values_twice.md) asks whether the counter has moved. A busy node draws from its stock, which does not move it.

**Fix.** A `setval` to below a counter that has stocks first ends them, by a commit of its own that begins a new epoch. Whoever draws next moves the counter. The replay
also fails if it finds new stocks. Values that the transaction itself took from a stock stay good.

**Test.** `a_setval_in_a_block_notices_draws_that_a_stock_could_serve` in `crates/tidemark/tests/sessions/sequences.rs`. The last case of
`a_setval_backwards_outlasts_a_rollback_unless_others_may_have_drawn` now has another client draw, since without a draw the `setval` is kept.

**Cost.** Such a `setval` takes one more commit and leaves a gap if it is not kept. Other open blocks that have drawn from those stocks get `40001`. Calls have two new optional fields.
