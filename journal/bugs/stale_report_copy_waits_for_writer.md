# A report copy of an `allow_stale` table was waited for

**Found by** an independent reading of the fixes to bookings.

**How it showed.** After a write of no row, a block's read of such a copy waited for its writer.

**Cause.** When report copies came to be confirmed, that overrode the setting.

**Fix.** The setting alone says which reads are not confirmed. That alone saved only half of the wait: the block was still given a newer position, which the copy had to reach. So a read of only such tables does not go to the leader.

**Test.** `tests/defects/bookings/stale_report_copy_waits_for_writer.py`.
