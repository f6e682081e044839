# MERGE applied a rival's change of a counter twice

**Found by.** An independent test of counters.

**How it showed.** With the table as its own source, 55 was stored where 52 is right. A compare-and-set in WHEN won on a number that was gone.

**Cause.** The planner took the first source of a join for the row that is written. In a MERGE that is the last.

**Fix.** The caller names the written row. The source and the WHEN conditions are [tests](counter_is_not_exact_in_where_of_update.md), and so exact.

**Cost.** See that entry.

**Test.** `tests/defects/bookings/merge_mixes_true_and_shown_counter.py`, and `sessions/counters.rs`.
