# A feed's consumer drifts after a change of columns

**Found by** an independent test of the stated limits.

**How it showed.** After ADD COLUMN with a default, or DROP COLUMN, a consumer that kept its cursor had other values than the table, and never got `55T04`. RENAME COLUMN did the same.

**Cause.** These change only the catalog, and nothing of that was in the history that a cursor names.

**Fix.** They change the table's `made_by`, which is in that history already. So there is no new field, older programs refuse the cursors too, and the cursors of other tables hold.
A column with no default ends no cursor, since the consumer's rows lack only a NULL. Nor does a wider type.

**Cost.** A consumer reads the table afresh after such a change. One that goes by `seq` is [not told](feed_by_seq_misses_what_takes_no_number.md).

**Test.** `tests/defects/core/feed_consumer_drifts_after_column_changes.py`, and `a_cursor_ends_with_a_change_of_columns_that_changes_what_rows_read_as`.
