# A row of nearly 64 MiB can outgrow any restore

**Still open.** It is not silent: `backup` names the row and fails, and the row is in the backup's file.

**How it shows.** A row is within 1 MiB of the limit of a transaction, and ADD COLUMN gives it a default that takes it over. `restore` leaves it out.

**Cause.** A restore loads each row whole, in one transaction. ADD COLUMN measures the rows only if the defaults come to over 1 MiB.

**What was tried.** [backup_of_wide_row_cannot_be_restored](backup_of_wide_row_cannot_be_restored.md) narrowed it to that margin. Measuring for every
default would make each ADD COLUMN a rewrite. Shorten the row that `backup` names, and back up again.

**Test.** `tests/defects/backups/widest_row_cannot_be_restored.py`, which is expected to fail.
