# A lost port's copied rows were open before its backup's request ids were in

**How it showed.** A client kept repeating a payment at the heir while `retire --backup` ran. The row came whole from a copy, and the backup had the id. It paid again (P73).

**Cause.** Whole rows take writes as soon as they have been gathered, and [the ids](backups_ids_come_only_with_its_rows.md) were loaded after that.

**Fix.** They are loaded while the rows are still sealed, just before the gathering. A run that finds the rows gathered loads them too, since an earlier one may have had no backup.

**Test.** `tests/defects/placement/copied_rows_open_before_backups_ids.py`.

**Cost.** The lost port's rows, and its groups', stay sealed for as long as the ids take to load. This protects only if the run that gathers the rows has `--backup`.
