# A row of large arrays was saved, but could not be restored

**How it showed.** An ordinary INSERT wrote four `boolean[]` of 900,000 elements into one row. `backup` exited 0, and `restore` left the row out.

**Cause.** A write was measured as it is stored, which is 1 or 2 bytes for each such element. COPY refuses a row whose values take over 80 MiB in memory, and there
each takes a whole `Value`. Arrays are larger in COPY's formats too, so a row with both arrays and `bytea` could be too long to send.

**Fix.** A write gets `54000` if the row's values take over 70 MiB in memory (`encode_value` in `sql/src/run/write.rs`). A restore is spared that [once it has marked the table](restored_row_outgrows_restore.md), and its COPY
takes rows of up to 256 MiB in memory, so that those which an earlier release let in come back.

**Test.** `tests/defects/backups/row_of_arrays_cannot_be_restored.py`.

**Cost.** One row's arrays may have about three million elements in all. An UPDATE of an older row with more must shorten it. Each write adds up its row's sizes once.
