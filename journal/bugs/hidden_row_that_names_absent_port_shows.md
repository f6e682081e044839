# A view's reader can learn a hidden row that names a port which is not held

Found while trying to break [a fix of a needless refusal](view_only_role_is_refused_for_port.md). It was there before that fix.

**How it showed.** A view joins calls with the closures of their destinations, and the site does not hold one destination's. A role that may read only the view gets `55T03` for
`ref LIKE 'S%'` and no rows for `ref LIKE 'T%'`, so it can guess that call's values. If the view hides by `NOT EXISTS` or a filtered outer join, `ref::int = 17 AND voyage + 0 = 7` quotes the value in its error.
Only the view's columns show, and no query returns the row.

**Cause.** The reader's conditions decide which ports a statement needs. If one of them rules a port out, the statement reads none of its closures. The call then comes out of such a view, and may meet another condition first.

**Fix.** Only the absent port knows whether the row is hidden, so no test of the rows can be silent. For a role that may not read the view's tables they are not tried at all, and every owner counts as named.
Each report copy is read once as well, or a write would be refused only if its guess reached a row that names one.
Leaving out just the conditions that can fail [had been tried](view_is_refused_for_port_it_does_not_need.md), and leaves the guesses.

**Cost.** Such a role [is refused](view_only_role_is_refused_for_port.md) even for `WHERE voyage = 7`, until the site has all the copies. That had been the reason to leave the leak.

**Test.** `tests/defects/sql/hidden_row_that_names_absent_port_shows.py`.
