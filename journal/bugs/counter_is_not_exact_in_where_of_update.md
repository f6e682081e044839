# A subquery in an UPDATE's WHERE tested a counter's old number

**Found by.** An independent test of counters.

**How it showed.** A block took 3 only if 40 stayed in reserve, and left 7.

**Cause.** Only the scan of the written row was exact. Subqueries, functions and other sources got the number as it had been shown.

**Fix.** While an UPDATE, DELETE or MERGE runs, and in the WHERE of an ON CONFLICT, the machine is `testing`, and every counter that it reads is exact. Only the assignments and RETURNING step outside that. We first tried to mark those uses in the plan, but functions and named queries are planned apart from their callers.

**Cost.** `UPDATE ... FROM` the same row, and a writing `WITH` that returns the number, get `40001` if the block was shown it and it has moved. A write pays for one counter's increment.

**Test.** `tests/defects/bookings/counter_is_not_exact_in_where_of_update.py`, and seven more forms in `sessions/counters.rs`.
