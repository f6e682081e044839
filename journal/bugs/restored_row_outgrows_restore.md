# A row that restores had widened could outgrow the next restore

**How it showed.** A row was nearly 72 MiB, and ADD COLUMN gave it a default that took it over. `backup` named the row and failed, and `restore` left it out.
No client can write such a row. It took one of nearly 64 MiB that gained a MiB of defaults between each of eight restores, or an administrator's COPY under `tidemark.restoring`.

**Cause.** A restore loads each row whole, and forgets how much of it came from defaults. ADD COLUMN measures no rows for [defaults of up to 1 MiB](backup_of_wide_row_cannot_be_restored.md),
and cannot measure those of other sites.

**Fix.** A restore is now held to a client's limit, 70 MiB of values in a row, unless the table is marked (`Table::has_wide_rows`). If a row is refused for that, `restore` and `retire --backup`
mark the table and send it again. A marked table refuses a new column with a default (`54000`). So a row of an unmarked table comes to 71 MiB at most, which a restore takes, and a row of a marked one does not grow.
The backup does not carry the mark: each restore finds it out from the rows.

**Test.** `tests/defects/backups/restored_row_outgrows_restore.py`. It used to write the row with its own COPY, which is now refused. It still tries that, and also has a real restore write the row, at another site than the ALTER's.

**Cost.** One more field in a table's entry in the catalog; an older entry reads as unmarked. Such a row is sent twice. The mark stays until the table is truncated or rewritten, or until an administrator who has shortened the rows
sets `tidemark.has_wide_rows = off`. If that word is false, `backup` names the row as before.

**What it does not cover.** An earlier release let a row of [arrays and `bytea`](row_of_arrays_cannot_be_restored.md) come to over 80 MiB in both of COPY's formats. No such row can be written now. That was [another bug](older_row_of_arrays_and_bytea_is_left_out.md).
