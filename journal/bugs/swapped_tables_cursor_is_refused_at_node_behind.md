# A swapped table's cursor was refused at a node that is behind

**Found by** an independent attempt to break the fixes of feeds, dumps and older foreign keys.

**How it showed.** A table was renamed into another's place, and its new cursor got `55T04` at a cut-off follower.

**Cause.** A rename took no serial, so [the cursor's number](new_cursor_is_refused_at_node_behind.md) did not show that it was the later one.

**Fix.** A rename to a name that was another table's takes a serial, which later cursors have. Histories are compared by their digests, which now cover
the first serial, so earlier cursors still hold. To wait at any cursor of another table would have hidden that mistake at a copy that always lags.

**Cost.** A change has another cursor after such a rename than before. Both are good. A table from before format 11 still has no number.

**Test.** `tests/defects/core/swapped_tables_cursor_is_refused_at_node_behind.py`.
