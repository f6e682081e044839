# Open: an earlier release's row of arrays and `bytea` can be too long to restore

**How it shows.** A backup has a row with 50 MB of `bytea` and 3,600,000 small elements of `bigint[]`. `restore` brings back all the rest, names the row's line, and fails (P115). The row stays in the backup's file.
No client can write such a row [now](row_of_arrays_cannot_be_restored.md).

**Cause.** `bytea` doubles as text, and a small element takes up to twelve times as much in binary. A COPY has one format for all its columns, and a transaction may be sent 80 MiB.

**What was tried.** With that limit raised, the script's row came back. One with eight million elements then met the next limit, the 128 MiB that a session may hold for a transaction, from which the memory of clients is budgeted.
So that was no cure, and was not kept. A cure would send such a row a column at a time, which needs the table's NOT NULL and the resuming of a restore to allow for half a row.

**Test.** `tests/defects/backups/older_row_of_arrays_and_bytea_is_left_out.py`, which is expected to fail.
