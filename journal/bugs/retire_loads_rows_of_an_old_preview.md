# `retire` loaded what a preview had read during an earlier outage

**How it showed.** In an independent test of backups, the heir lacked 100 of 101 saved bookings. The run that removed the port had no `--backup`, and the next had.

**Cause.** A preview extracts rows into the operator's folder. Once the port was removed, any such rows were taken for this retirement's own.

**Fix.** Every run first forgets what earlier ones have read for a port that is still there.

**A try that failed.** Deleting the rows at the preview's end was not enough, since its note of how far the copies went still cut the backup short.

**Cost.** None. **Test.** `tests/defects/backups/retire_loads_rows_of_an_old_preview.py`.
