# A new cursor is refused at a node that is behind

**Found by** an independent test of the core.

**How it showed.** A cursor from after ADD COLUMN got `55T04` at a cut-off follower.

**Cause.** A cursor names its history by a digest, which does not say which of two is the later. Every other history was taken for an earlier one, after TRUNCATE too.

**Fix.** It is refused at once only if a change at this node follows it. Otherwise the node catches up [as for a `seq`](true_seq_is_called_another_history.md), and gives
no rows if it is stalled. The cursor's position alone would not do: it is that of the last change, which may be from before the ALTER.

**Cost.** Until a change follows it, an old cursor's `55T04` takes half a second. A run at the leader, or at a named position, cannot wait, and still refuses at once.
The cursor of an empty table that has replaced another is [still refused](new_tables_cursor_is_refused_at_node_behind.md) where the old table stands.

**Test.** `tests/defects/core/new_cursor_is_refused_at_node_behind.py`.
