# A writer stored a row that stopped reads and backups

**Found by** an independent test of the limits on memory.

**How it showed.** A variable with two fields of 17 MB was inserted. Its row could then not be read, deleted or backed up.

**Cause.** `set_field` checked no size, and reading a stored value held it to the limit for a new one.

**Fix.** Reading checks no size. A write counts a composite value at least as its text, and a backup packs one that a restore could not read as text. See [the design](../composite-sizes.md).

**Siblings.** A small value with a vast text could have done the same, and is refused when it is written. A NaN in a field lost its bits in a backup.

**Cost.** A row whose composite values have over 70 MiB of text is refused.

**Test.** `tests/defects/guards/writer_stores_row_that_stops_reads_and_backups.py`, and `a_row_that_was_set_field_by_field_comes_back`.
