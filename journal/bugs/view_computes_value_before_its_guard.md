# A cast that is compared with a view's column can fail although another condition guards it

**Found by** an independent test of the fixes to views.

**How it showed.** A subquery on a view fails on a cast that its own WHERE guards.

**Cause**, by reading: crates/sql/src/compile/planner/barrier.rs, `admit`: the value is settled before the guard, which reads no row of the view, is tested.

**Fix.** Open; none has been tried. It came with the barrier of views, which is kept, since a hidden row in an error is worse.

**Test.** `tests/defects/sql/view_computes_value_before_its_guard.py`, which is expected to fail.
