# A third loss keeps out a group's saved writes

Class: loss

**Found by:** the fix for [a second loss](member_lost_amid_gathering_loses_saved_writes.md), which left it.

**How it showed:** both members of a group were lost, and one of its two holders during their gathering. The heir lacked a saved write, and called the rows incomplete.

**Cause:** that gathering keeps one copy for both streams, and so may have taken the surviving holder's back in one of them. Its cuts are then no lower bounds, and it was not continued.

**Fix:** the next removal carries the cuts of the copy that was being spread (`Loss::spread_through`). A holder that is known to have got that copy has its cuts, and any other the lower of the two.
If no gathering had begun, its own stand. Trusting them always would let request ids vouch for rows that are missing, and replaying all could undo deletions that every holder had.

**Cost:** an optional field in a loss, which only format 11 has. A deletion that only the surviving holder had, and that was never saved, can be undone, as the gathering would have done.

**Left:** if the last change before that removal was an undoing, nothing says what had been spread, and the copy is kept as it is.

**Test:** `third_loss_keeps_out_groups_saved_writes.py`, and `third_loss_after_copy_was_taken_back.py`, in which the copy has been replaced.
