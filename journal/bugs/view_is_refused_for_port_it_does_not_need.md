# A view was refused for a port that it does not need

Found by an independent test of the core. `teu > 10.5` on a view that joins gave `55T03`.

**Cause.** [An earlier fix](scope_check_shows_row_that_view_hides.md) took every condition that can fail out of the query that finds the owners.

**Fix.** That query has them again. If it fails, and a view may hide its rows, the error is dropped and a second test takes over (`RowTest::on_error`).
There each such condition is tried row by row, and holds if it fails. The statement then meets the error itself if the row is visible.

Making the conditions tolerant in the first query was considered. It could then neither seek nor hash by them.

**Cost.** The query is planned twice. A condition that may call a user's function is [still left out](function_on_view_does_not_narrow_owners.md).

**Test.** `tests/defects/sql/view_is_refused_for_port_it_does_not_need.py`.
