# A restore to a time lacked rows after a clock had been ahead

**Found by** an independent test of backups.

**How it showed.** After one start with the clock an hour ahead, `restore --until TIME` silently went an hour too far back.

**Cause.** The time was taken for a position's tick, and ticks stay ahead for good.

**Fix.** Segments record the wall clock. Where positions lead it by 3 s or more, a time is refused.

**Cost.** Such a cluster is restored by position only. Segments of older releases cannot be checked, and the age that `status` shows still goes by ticks.

**Test.** `tests/defects/backups/restore_until_a_time_lacks_rows_after_clock_was_ahead.py`.

**What failed.** Looking only at the segment that covers the time: within the jump, the wrong clock has dated that one too.
