# A second restore of one backup gave lower `_version`s than the first had reached

**Found by** an independent test of the fixes to numbers.

**How it showed.** The first cluster had rewritten a table, or turned `accepts_ids` off.

**Cause.** Only the backup's age in microseconds kept two restores apart. A rewrite adds 2^23 at once, and the end of `accepts_ids` or the loss of a port 2^34.

**Fix.** A restore adds a line to `restores` in the backup's folder, and starts 2^40 higher for each line that was there. A continuous backup counts its restores already.

**What is open.** A folder that cannot be written, which gets a warning, and two copies of one backup. Those restores share nothing but the time. To stay 2^34 apart within seconds, versions would have to rise by
2^14 each microsecond. That passes 2^53, which JSON and JavaScript hold exactly, with a backup that is a week old.

**Cost.** A restore writes in its backup's folder.

**Test.** `tests/defects/recovery/second_restore_lowers_versions.py`, and `restore_of_copied_backup_lowers_versions.py`, which is expected to fail.
