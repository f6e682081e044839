# A new cursor is refused at a node that is behind

**Found by** an independent test of the core.

**How it showed.** A cursor from after ADD COLUMN got `55T04` at a cut-off follower.

**Cause.** A cursor names its history by a digest, which does not say which of two is the later. Every other history was taken for an earlier one, after TRUNCATE too.

**Fix.** From format 11 on, a history begins with a number from the counter of tables' serials, and its cursors have that number. A node whose counter
has reached it refuses another history at once. Any other catches up first, and gives no rows while it is stalled. A cursor also has ten bits of the time
of its cluster's restore, so that the serials of another cluster do not pass for later ones. A port's loss had the same mistake. It takes no serial,
but its cursors show by their `seq` that they are the later ones.

A first fix had no such number, and took every stalled node to be perhaps behind. It [hid the end of an earlier history](old_cursor_is_taken_at_cut_off_holder.md),
and was undone. The cursor's position would not do: it is that of the last change, which may be from before the ALTER. The position of the table's entry
would change a cursor's text at each GRANT.

**Cost.** Such a cursor keeps its 64 characters, but has only 35 bits of the digest. A table from before format 11 or from a continuous backup has no such number
until it is changed, so a node that has yet to hear of a loss or of the upgrade can still refuse its cursors.

**Test.** `tests/defects/core/new_cursor_is_refused_at_node_behind.py` and `tests/defects/core/heirs_cursor_is_refused_at_node_behind.py`.
