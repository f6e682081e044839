# A new table's cursor is refused at a node that is behind

**Found by** reading the first fix of [a wider bug](new_cursor_is_refused_at_node_behind.md).

**How it showed.** The cursor of an empty table that had replaced another got `55T04` at a cut-off follower.

**Cause.** A cursor at a feed's start has no position. So that of a later table looked like that of an earlier one.

**Fix.** That of the wider bug: the cursor has its table's serial. To give no rows for each such cursor at a stalled node would not do. A copy that always
lags would then never refuse an earlier table's cursor.

**Cost.** No more than there.

**Test.** `tests/defects/core/new_tables_cursor_is_refused_at_node_behind.py`.
