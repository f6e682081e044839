# A session with an advisory lock could not commit a long write

**How it showed.** An UPDATE that computed for over 2 s always got `57014` under a lock.

**Cause.** The commit reads the session's row, and the renewal wrote that row every 2 s, so the run never validated.

**Fix.** Renewals write a second row, the lease, which no commit reads. The first is written only when the locks change.

**Test.** `tests/defects/sessions/advisory_lock_dooms_long_write.py`, which measures how much work takes that long.

**Cost.** One more stored row for each session that holds locks.
