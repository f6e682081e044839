# A row that restores have widened can outgrow the next restore (open)

It is not silent: `backup` names the row and fails, and the row is in the backup's file. Shorten it, and back up again.

**How it shows.** A row is nearly 72 MiB, and ADD COLUMN gives it a default that takes it over. No client can write such a row. It takes one of nearly 64 MiB that
gains a MiB of defaults between each of eight restores, or an administrator's COPY under `tidemark.restoring`. A row of an earlier release whose
[arrays and `bytea`](row_of_arrays_cannot_be_restored.md) come to over 80 MiB in both of COPY's formats is named and left out in the same way.

**Cause.** A restore loads each row whole, and forgets how much of it came from defaults. ADD COLUMN measures no rows for [defaults of up to 1 MiB](backup_of_wide_row_cannot_be_restored.md).

**What was tried.** Two fixes narrowed it to this; [the second](widest_row_cannot_be_restored.md) raised a restore's limit, and a higher one would only move it.
Measuring at every ADD COLUMN would refuse all defaults on tables that other sites write. A mark on each table that has such a row would do, but changes the formats of the catalog and the backup, and was not built.

**Test.** `tests/defects/backups/restored_row_outgrows_restore.py`, expected to fail.
