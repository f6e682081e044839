# A draw after a `setval` above 2^53 was refused

**How it showed.** A block at site B set a `bigint` sequence to 10^18, drew, set it to that value, and got `0A000` at its next draw. That had worked before [sequences were renewed](setval_leaves_site_without_values.md).

**Cause.** The first `setval` divided the values above 2^53, and the second renewed the sequence. `Demand::require_own_block` then looked for B's value in the committed definition, which had no such block yet.

**Fix.** It first divides the committed definition as far as the transaction has. A block that comes from a renewal is still refused until that has committed.

**Test.** `tests/defects/sql/draw_after_far_setval_is_refused.py`.

**Cost.** None.
