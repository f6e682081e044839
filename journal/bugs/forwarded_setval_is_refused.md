# A forwarded `setval` was told to make a copy of a table that does not exist

**Found by.** An independent test of sameness with PostgreSQL.

**How it showed.** `55T03` for "table #1073741850".

**Cause.** `setval` writes the counter of the client's site, and a transaction writes at one site. The owner failed at its first read of that counter.

**Fix.** It gets `0A000` with a hint, before any effect. The manual lists it among what is not forwarded.

**Siblings.** A block gets it at COMMIT. Our first try gave it `40001` there, as for any answer that has changed.

**Cost.** It is still a refusal. The script asked for a commit, and now asks for this.

**Test.** `tests/defects/bookings/forwarded_setval_is_refused.py`.
