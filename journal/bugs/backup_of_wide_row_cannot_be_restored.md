# An added column's default made a row too large to restore

**How it showed.** A backup passed `--check`, and every restore stopped at one row.

**Cause.** Older rows only read as if they had an added column's default. A restore writes it into the row, which was then more
than a transaction may write.

**Fix.** Once such defaults come to more than 1 MiB, ADD COLUMN rewrites the table, and so is refused if a row would not fit. A
row that is within that much of the limit can still pass it. `backup` then names the row, and exits non-zero without saying
"Saved". `restore` leaves that row out, names it, and loads all the rest.

**Test.** `tests/defects/backups/backup_of_wide_row_cannot_be_restored.py`;
`a_backup_with_a_row_that_cannot_be_restored_is_kept_but_not_called_saved` in `crates/tidemark/tests/backup/exactness.rs`.

**Cost.** Defaults of more than 1 MiB cannot be added to a table that other sites write (`0A000`), or to one whose rows then
exceed a transaction (`54000`). A row over [72 MiB](widest_row_cannot_be_restored.md) is in the backup's file, but cannot be restored. A row just under that, whose
index entries take it over, is named only by `restore`.
