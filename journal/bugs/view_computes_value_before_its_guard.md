# A cast that is compared with a view's column can fail although another condition guards it

**Found by** an independent test of the fixes to views.

**How it showed.** A subquery on a view fails on a cast that its own WHERE guards.

**Cause.** Reading blamed `admit` in barrier.rs, for settling the value first. That was wrong. The barrier only kept the view from being merged, so its rows
were hashed. A hashed source computed the key to look up before it tested its other conditions, with or without a view.

**Fix.** A key's error counts only if the earlier conditions hold that read no row of the source (`divide` in planner/input.rs).

**Cost.** None.

**Test.** `tests/defects/sql/view_computes_value_before_its_guard.py`.
