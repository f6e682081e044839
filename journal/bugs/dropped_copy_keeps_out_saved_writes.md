# A copy that was being dropped keeps out the saved writes

Class: loss

**Found by:** the fix of [the plain case](retire_leaves_out_saved_writes_of_cut_off_port.md), which left it.

**How it showed:** B was cut off at the switch of an `apply` that dropped its table's only copy. It saved more writes and was lost. The heir got the old copy. With no copy it would have got everything.

**Cause:** such a copy had no cut, since a writer that has settled leaves it out of its stream.

**Fix:** if the last record that the holder has is known to have had all for that copy, its cut is that of any other. No status tells beforehand where such a copy ends, so a port that is lost
at `fence` or `switch` has its whole backup read for last writes.

**Cost:** that extraction takes longer, and more room in the operator's folder.

**Test:** `dropped_copy_keeps_out_saved_writes.py`.
