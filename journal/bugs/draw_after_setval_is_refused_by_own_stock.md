# A block's own stock got its draw after a setval refused

**How it showed.** A lone client inserted 40 rows in a block, set the sequence to the highest id, and inserted again. That got `40001`, as did 27 of 30 Django tests that did so with `loaddata`.
It came with the fix for [values given twice](draws_after_setval_are_given_twice.md). Without the later draw, such a block got `40001` at its COMMIT, also before that fix.

**Cause.** The block's draws filled a stock, which moved the counter past its snapshot. The `setval` did not see that stock, so it did not end it.
Later nobody could tell whether another client had drawn from it.

**Fix.** A node's stock remembers which transaction filled it last, until another takes from it. That transaction's `setval` ends the stocks, and if the stock was still untouched, its end counts as the transaction's own draw.
A `setval` that sees a stock now ends it whatever its value, and values that a block has reserved count as its own after a ROLLBACK TO too.

Two simpler rules were weighed. "A block that has had an answer fills no stock" was built, and passed the script. But each insert of such a block then took a commit: 4.5 ms instead of 0.2, on a busy machine with three nodes.
"Compare with the counter that the `setval` finds" was rejected by reading: `last_value` comes from the snapshot, so `setval('s', last_value)` would give others' values again.

**Test.** `tests/defects/sessions/draw_after_setval_is_refused_by_own_stock.py`. It also checks that no value is given twice if another client has drawn from the block's stock.

**Cost.** One more commit for such a `setval`, and `40001` for other open blocks that have drawn from the stocks, even if that `setval` is refused. A call has one more optional field.
