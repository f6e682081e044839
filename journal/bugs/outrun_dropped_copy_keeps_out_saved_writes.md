# A dropped copy that its stream has outrun keeps out saved writes

Class: loss

**Found by:** [the fix for a dropped copy](dropped_copy_keeps_out_saved_writes.md), which left it.

**How it showed:** B wrote to another table at the switch of a change that dropped a copy. It was then cut off, saved more, and was lost. The heir got the old copy.

**Cause:** such a copy's end was known only as a record's number, and a backup has only positions.

**Fix:** the holder notes the positions of the last updates as of that record, and those are the cut.

**Cost:** an optional field in an inbox and in a stream's end, which only format 11 has.

**Test:** `tests/defects/backups/outrun_dropped_copy_keeps_out_saved_writes.py`.
