# A backup's request ids reached the heir only along with its rows

**How it showed.** `retire --backup` refused a table that had lost a column, and the operator loaded its rows by hand, as advised. The repeat of a payment in those rows paid again (P73).
So it did when all the rows came from copies, although the backup had the id.

**Cause.** [The ids](rejected_row_keeps_ids_from_heir.md) were loaded after the tables had been compared, and only if some rows were to come from the backup.

**Fix.** With `--backup` they are always loaded, before anything else. They have a progress file of their own, so the operator can still change to another backup.

**Test.** `tests/defects/placement/backups_ids_come_only_with_its_rows.py`.

**Cost.** Each run of the command sends them again. Rows that came whole from a copy [could still be written before the ids were in](copied_rows_open_before_backups_ids.md), which is fixed.
