# `each` still drew samples at each site

**Found by** an independent test of the fixes to SQL.

**How it showed.** An UPDATE of a sample of 500 changed 481 to 520 rows, if a LATERAL query or a function drew it, or its order went by `now()`.

**Cause.** [The first fix](each_computes_shared_random_value_at_each_site.md) let every correlated query pass, and looked neither into functions nor at the clock.

**Fix.** In an UPDATE or a DELETE, such a query must read the row that is written. The other three are refused.
The first version read the outlines while they were moved out of the compiler, and panicked. The random tests of plans and scope caught that.

**Cost.** `0A000` for any function that has a volatile query of a table.

**Test.** `tests/defects/tools/each_still_draws_samples_at_each_site.py`.
