# A ROW of times in an index went by the writer's zone

**Found by** an independent test of types.

**How it showed.** A partial unique index admitted a duplicate from a session in another zone.

**Cause.** [The same late conversion](enum_rename_misses_label_inside_row.md) read each local time in the zone of the moment.

**Fix.** Such a literal is read while the text compiles, and stored with its offset. Any other conversion of a row that may read a local time is not immutable.

**Siblings.** A `date` or a text that is no literal in such a row, and a row from `CASE`.

**Cost.** A text that was stored without offsets now means UTC, as other old literals do, so its index must be made again. An old index with a conversion that is not immutable fails every write until it is dropped.

**Test.** `tests/defects/sql/row_of_times_in_index_goes_by_writers_zone.py`, and `tests/sql/tidemark/changed_types.slt`.
