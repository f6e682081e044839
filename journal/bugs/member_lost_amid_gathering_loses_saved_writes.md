# A member that is lost amid a gathering loses its saved writes

Class: loss

**Found by:** the fix for [two members that are lost together](two_lost_members_lose_saved_writes.md), which left it.

**How it showed:** B and C were cut off from their group's holder. B was removed, and C was lost before the rows were gathered. The heir lacked C's saved write, and called the rows incomplete.

**Cause:** the first gathering may have replaced the holder's copy, so C's cut there was not trusted. That was too careful: a gathering keeps all that a living writer has sent.

**Fix:** the cuts are distrusted only if an earlier gathering had two lost writers of those rows.

**Test:** `member_lost_amid_gathering_loses_saved_writes.py`.
