# `restore --until TIME` has a transaction from just after that time

Class: wrong

**Found by:** the fix of [the larger error](restore_until_a_time_has_later_mistake.md).

**How it showed:** Behind a link of 300 ms, B's positions trailed the wall clock by 0.2 s, and for a moment by 0.6 s when the other site stalled. What it commits within that of TIME is restored.

**Cause:** commits have no wall time, and segments have one only for each `every`.

**Open.** Leaving out the whole segment that straddles TIME was rejected: every restore would then lack up to `every` of what came before it. An exact answer needs a wall time in each entry of the log.

**Test:** `restore_until_a_time_has_next_moment.py`, an expected failure.
