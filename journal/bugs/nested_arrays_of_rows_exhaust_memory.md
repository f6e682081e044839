# Nested arrays of rows exhausted memory

**Found by** an independent test of the limits on memory.

**How it showed.** Eight levels of `ARRAY[ROW(...)]` around 8,000 quotes took gibibytes, and no timeout stopped it.

**Cause.** `build` guessed the size of the text from the levels of rows, and left out those of arrays. Each level was printed whole.

**Fix.** An answer is measured before it is printed, and counts as its text. A cast stops at the limit as it writes. The guess is gone. See [the design](../composite-sizes.md).

**Siblings.** `concat`, `format`, `quote_literal`, RAISE and replication slots.

**Cost.** Each composite value in an answer is gone through a few more times. Other values are not.

**Test.** `tests/defects/guards/nested_arrays_of_rows_exhaust_memory.py`, the attacks called `composite` in `crates/tidemark/tests/hostile`, and `crates/value/tests/composites.rs`.
