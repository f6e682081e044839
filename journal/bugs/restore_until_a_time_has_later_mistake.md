# `restore --until TIME` has a mistake from long after that time

Class: wrong

**Found by:** a review of the manual's limits.

**How it showed:** With `leave_behind = false`, B's clock stood while A was paused. A DELETE at B, seconds after TIME, had a position before it, and was restored.

**Cause:** a time was taken for a position.

**Fix:** a segment records the wall time by which it had all the site's commits. The restore stops before the first update that lies in a later segment than one of after TIME, and says so.

**Cost:** other sites' transactions from between that position and TIME are left out too, since a restore is one position. [Format 11 has neither that cost nor the smaller error](restore_until_a_time_has_next_moment.md).

**Test:** `restore_until_a_time_has_later_mistake.py`. Its first form did not stage: by default a site leaves a stalled one behind within a second.
