# A function on a view does not narrow the owners

Found while fixing [the same refusal for built-in functions](view_is_refused_for_port_it_does_not_need.md). It is open.

**Cause.** The query that finds the owners runs without the view's join. A function could show a hidden row in a notice, so a condition that may call one is left out.
A correlated subquery counts as such.

**What is left to try.** Keep the condition for a role that may read the view's tables.

**Test.** `tests/defects/sql/function_on_view_does_not_narrow_owners.py`, which is expected to fail.
