# A role that may read only a view was refused for a port that it does not need

It was what was left of [the same refusal for any role](function_on_view_does_not_narrow_owners.md), and came in with [the fix that keeps functions from hidden rows](scope_check_shows_row_that_view_hides.md).

**How it showed.** `SELECT ... FROM a_view WHERE is_large(teu)` got `55T03` for a port that only the rows which fail the condition name.

**Cause.** Whether the view shows such a row depends on its join with the very port that is not held. So the function was not called, and the port could not be ruled out.

**Fix.** Just before such a refusal, the ports that are not held are judged again (`reconsider` in `sql/src/run/reach.rs`). The conditions that were left out come last, so they see only a row that would cause the refusal.
Their notices are dropped, and an error counts as passing. What is left to see is whether the statement is refused, which [any comparison shows too](hidden_row_that_names_absent_port_shows.md).

**What failed.** The first form did this for every view. One that hides by `NOT EXISTS` then let the row through, since the port's closures were no longer read, and the statement itself handed it to the function.

**Cost.** The rows that name owners are read twice, in a statement that used to be refused. The refusal stays where a function could show or keep the row: for a view that shows more by reading less, and in a statement
with a `STABLE` function that calls a volatile one.

**Test.** `tests/defects/sql/view_only_role_is_refused_for_port.py`. The view with `NOT EXISTS` is an assertion in `hidden_row_that_names_absent_port_shows.py`.
