# A view handed hidden rows to a function again

**Found by** an independent test of the fixes to SQL.

**How it showed.** A role that could read only a view saw hidden values in notices.

**Cause.** [A fix](function_on_view_does_not_narrow_owners.md) kept the privileges to ask for among the outlines, which are moved out of the compiler while owners are derived.
The list was then empty, so every role passed. Its test ran only as an administrator.

**Fix.** The list is kept with the other requirements.

**Cost.** None.

**Test.** `tests/defects/sql/view_hands_hidden_rows_to_function_again.py`.
