# One advisory lock that was taken 1,100 times got `54000`

**Found by.** An independent test of locks.

**How it showed.** At the 1,025th call in one transaction.

**Cause.** The limit counted the times that locks were taken.

**Fix.** It counts different locks. The times have a limit of their own, 65,536, since each is remembered for a rollback.

**Siblings.** Locks for the session go the same way.

**Cost.** Each time still takes a commit.

**Test.** `tests/defects/sessions/same_advisory_lock_counts_each_time.py`.
