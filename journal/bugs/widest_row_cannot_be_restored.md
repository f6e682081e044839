# A row of nearly 64 MiB could outgrow any restore

**How it showed.** A row was within 1 MiB of the limit of a transaction, and ADD COLUMN gave it a default that took it over. `backup` named the row and
failed, and `restore` left it out.

**Cause.** A restore loads each row whole, in one transaction. ADD COLUMN measures the rows only if the defaults come to over 1 MiB
([backup_of_wide_row_cannot_be_restored](backup_of_wide_row_cannot_be_restored.md)).

**Fix.** An administrator's COPY under `tidemark.restoring` may write 72 MiB if it has only a few rows (`Access::allow_restored_row`). That is more than any
row that a client has written can come to.

**Test.** `tests/defects/backups/widest_row_cannot_be_restored.py`.

**Cost.** A restored row can be over 64 MiB, and an UPDATE must then shorten it, as it had to before the backup. A row that gains another MiB of defaults
after each of eight restores in turn would outgrow this too, and so [is refused them](restored_row_outgrows_restore.md).
