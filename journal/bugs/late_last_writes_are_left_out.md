# Last writes to late tables are left out

Class: loss

**Found by:** an independent test of the operator's tools.

**How it showed:** with two lanes, some 40 saved bookings were missing at the heir. Their copy opened unasked, and their repeats were confirmed.

**Cause:** `retire` looked for last writes only after the furthest survivor's mark. A holder of only early tables has one that is a lead ahead of the late writes.

**Fix:** before the removal it notes an end for each layout and owner, from that part's own holders, and compares each write with that. If the copy is open already, because the first run had no URL,
the requests that it may lack are left in doubt.

**Cost:** if the backup has writes that one holder lacks, all that owner's copies wait for `--accept`, and not only that holder's.

**Test:** `late_last_writes_are_left_out.py`. It sets `lanes = "on"`, since it missed the bug in some runs without. No test has the copy that is open already.
