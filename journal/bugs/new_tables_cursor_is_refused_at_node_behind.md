# A new table's cursor is refused at a node that is behind

**Open.** It was found by reading the fix of [a wider bug](new_cursor_is_refused_at_node_behind.md). The consumer has no rows yet, so it loses nothing by starting again.

**Cause.** A cursor at a feed's start has no position. So that of a later table looks like that of an earlier one.

**What would not do.** To give no rows for each such cursor at a stalled node. A copy that always lags would then never refuse an earlier table's cursor,
and its consumer would miss every change. A fix needs the cursor to say when it was taken, which changes a stored format. That has not been tried.

**Test.** `tests/defects/core/new_tables_cursor_is_refused_at_node_behind.py`, which is expected to fail.
