# `restore --until TIME` has a transaction from just after that time

Class: wrong

**Found by:** the fix of [the larger error](restore_until_a_time_has_later_mistake.md).

**How it showed:** Behind a link of 300 ms, B's positions trailed the wall clock by 0.2 s, and for a moment by 0.6 s when the other site stalled. What it commits within that of TIME is restored.

**Cause:** commits have no wall time, and segments have one only for each `every`.

**Fix:** under `[backup]`, an entry that commits anything has the cluster's time (`Event::Date`). A restore to a time leaves out each site's commits from its first later entry on.

The first plan was to end at the position before the first such commit, or to refuse. But where one site trails, its commits from after the time lie below others' from before it. So
under load no position is the time, and every time would have lost writes or been refused. The sites' logs are therefore cut at a place each (`archive/src/inventory/times.rs`).

That is a state which the cluster could have had, provided that nothing kept has read anything left out. Dates alone do not show that, since only pings carry the time. So each
excerpt names the last update that had come from each other site, and whatever follows a left-out one is left out too. A change of the schema counts from the first site that had it.
A base that may have a left-out commit gives way to an earlier one.

**Cost:** an event of about 12 bytes in such entries, from format 11, and optional fields in segments. A time is refused while a change of the schema is on its way to a site
that commits below it. Commits from before format 11 have no dates, and are treated as before, with a warning.

**Tests:** `restore_until_a_time_has_next_moment.py`, `restore_until_a_time_is_not_that_time_under_load.py`, and for clocks that differ the unit tests in `times.rs`.
