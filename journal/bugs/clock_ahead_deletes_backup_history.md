# Clock ahead deletes backup history

**Found by** an independent test of backups.

**How it showed.** One start with the wall clock a month ahead deletes the backup's history within seconds: points that are half a minute old are gone, with keep = "7d".

**Cause.** Pruning measured age only in positions, which follow the clock.

**Fix.** It also keeps as many bases as `keep` holds of `base_every`, and one for a jump.

**Cost.** One more base is kept.

**Test.** `tests/defects/backups/clock_ahead_deletes_backup_history.py`.
