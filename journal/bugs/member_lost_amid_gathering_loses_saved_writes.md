# A member that is lost amid a gathering loses its saved writes

Class: loss

**Found by:** the fix for [two members that are lost together](two_lost_members_lose_saved_writes.md), which left it.

**How it showed:** B and C were cut off from their group's holder. B was removed, and C was lost before the rows were gathered. The heir lacked C's saved write, and called the rows incomplete.

**Cause:** the first gathering goes by B's stream alone, and may have replaced the holder's copy. C's cut at that holder is then no sure lower bound, so the copy is not continued.

**Open.** Trusting the cut would let request ids vouch for rows that may be missing. `Loss::spread` would have to tell a copy that was replaced from one that only may have been.

**Test:** `member_lost_amid_gathering_loses_saved_writes.py`, an expected failure.
