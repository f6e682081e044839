# A function on a view does not narrow the owners

Found while fixing [the same refusal for built-in functions](view_is_refused_for_port_it_does_not_need.md).

**Cause.** The query that finds the owners runs without the view's join. A function could show a hidden row in a notice, so a condition that may call one is left out.
A correlated subquery counts as such.

**Fix.** The condition is kept for a role that may read the view's tables. Plans are shared between roles, so that is tested as the query runs.
Dropping the function's notices instead would still have run it on hidden rows.

**Cost.** For a role that may read only the view, such a condition still rules out no port.

**Test.** `tests/defects/sql/function_on_view_does_not_narrow_owners.py`.
