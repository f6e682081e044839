# A new cursor is refused at a node that is behind

**Found by** an independent test of the core.

**How it showed.** A cursor from after ADD COLUMN got `55T04` at a cut-off follower.

**Cause.** A cursor names its history by a digest, which does not say which of two is the later. Every other history was taken for an earlier one, after TRUNCATE too.

**Open.** A fix was undone. It refused at once only if a change at this node followed the cursor. Otherwise the node caught up, and gave no rows if it was stalled.
That [hid the end of an earlier history](old_cursor_is_taken_at_cut_off_holder.md), which is worse than a needless new start.
The cursor's position alone would not do: it is that of the last change, which may be from before the ALTER. [A new table's cursor](new_tables_cursor_is_refused_at_node_behind.md) has none.

**Test.** `tests/defects/core/new_cursor_is_refused_at_node_behind.py`, which is expected to fail.
