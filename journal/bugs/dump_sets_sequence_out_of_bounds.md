# A dump set a sequence out of its bounds

**Found by** an independent attempt to break the fixes of feeds, dumps and older foreign keys.

**How it showed.** After MAXVALUE was lowered beneath another site's block, the dump's `setval` was beyond it, which PostgreSQL refuses.

**Cause.** [A dump passes every site's counter](dumped_sequence_misses_values_kept_elsewhere.md), and no ALTER moves those.

**Fix.** Such a counter stands for its site's last value within the bounds, if it has any. Merely to clamp it would have dumped the sequence as used up.

**Cost.** None.

**Test.** `tests/defects/tools/dump_sets_sequence_out_of_bounds.py`.
