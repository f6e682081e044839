# One rejected row kept a backup's request ids from the heir

**How it showed.** `retire --backup` loaded all rows but one, which broke a newer CHECK. The operator went on without it, as the command advises. The repeat of a payment that had been loaded paid again (P73).

**Cause.** [The ids](request_repeats_at_heir_after_backup.md) were loaded only once every row was.

**Fix.** They are loaded first.

**Test.** `tests/defects/placement/rejected_row_keeps_ids_from_heir.py`.

**Cost.** A repeat hears that it had committed even if its row was given up. That is true, and the command has named the row.
