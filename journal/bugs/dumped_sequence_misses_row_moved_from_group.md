# A dumped sequence missed a row that had come from a group

**Found by** an independent test of the clients.

**How it showed.** B inserted a group's row, and A made it its own. A dump at A set the sequence to 1, below that row's id.

**Cause.** [An earlier fix](dump_moves_sequence_by_values_it_never_gave.md) assumed that a site's own rows got their defaults there.

**Fix.** At a member of a group, its own rows of a table with an owner column count too, if their values are in another site's block.

**Cost.** A made-up id in such a row moves the sequence, as one in another site's row does. That skips values and repeats none.

**Test.** `tests/defects/tools/dumped_sequence_misses_row_moved_from_group.py`.
