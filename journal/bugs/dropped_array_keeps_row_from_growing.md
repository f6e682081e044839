# A dropped column counted toward the limit on a row's values

**How it showed.** A row had two arrays of 1,300,000 elements. One column was dropped, and an UPDATE that filled another in its place got `54000`.

**Cause.** The new [limit of 70 MiB](row_of_arrays_cannot_be_restored.md) added up all the columns that a row stores. DROP COLUMN rewrites no row, so the dropped value was among them.

**Fix.** Only visible columns count (`encode_value` in `sql/src/run/write.rs`). A backup has no dropped column, so the row can still be restored.

**Test.** `tests/defects/backups/dropped_array_keeps_row_from_growing.py`.

**Cost.** None. A dropped value [still counted toward other limits](dropped_values_get_update_refused.md), which is fixed.
