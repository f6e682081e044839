# A third loss keeps out a group's saved writes

Class: loss

**Found by:** the fix for [a second loss](member_lost_amid_gathering_loses_saved_writes.md), which left it.

**How it showed:** both members of a group were lost, and one of its two holders during their gathering. The heir lacked a saved write, and called the rows incomplete.

**Cause:** that gathering keeps one copy for both streams, and so may have taken the surviving holder's back in one of them. Its cuts are then no lower bounds, and it is not continued.

**Open.** Trusting the cuts would let request ids vouch for rows that may be missing. Ignoring them, and replaying all, could undo deletions that were sent and never saved.
The next loss would have to carry the ends of the earlier gathering's source.

**Test:** `third_loss_keeps_out_groups_saved_writes.py`, an expected failure.
