# An old cursor is taken at a cut-off holder

**Found by** an independent test of recent fixes.

**How it showed.** A holder that had a table's replacement, and had lost the owner, gave no rows and no `55T04` for the earlier table's cursor.

**Cause.** The fix of [a needless refusal](new_cursor_is_refused_at_node_behind.md) took every stalled node to be perhaps behind the cursor.

**Fix.** That fix is undone: a cursor of another history is refused at once.

**Cost.** The needless refusal was back, until cursors told which history is the later.

**Test.** `tests/defects/core/old_cursor_is_taken_at_cut_off_holder.py`.
