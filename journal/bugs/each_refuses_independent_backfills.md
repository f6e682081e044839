# Each refused independent backfills

**Found by** an independent test of the fixes to the tools.

**How it showed.** `tidemark each` refuses common backfills that d253b174 ran rightly, and that the new docs/scope.md allows too.

**Cause.** The check counted volatile calls, and could account only for those in the outermost select list. Any window hid a join on the owner.

**Fix.** `run/agreement.rs` follows the owner, and what picks the rows, back through the plan. Counting more cleverly was dropped, since the planner
copies calls and a named query may be read twice. A condition on the owner now passes windows that are all partitioned by it, in any query.

**Cost.** A function that reads the written table is still refused, even if it keeps to one owner. So is a volatile condition under a UNION or in a
WITH.

**Test.** `tests/defects/tools/each_refuses_independent_backfills.py`, and `a_write_is_cut_into_shares_only_if_they_cannot_bear_on_each_other`.
