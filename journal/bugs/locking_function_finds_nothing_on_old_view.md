# A function that locks a row says "no" from an old view

**Found by** an independent test of the core.

**How it showed.** In a block at a cut-off holder or follower, `book()` selected its sailing `FOR UPDATE` and returned 0, although the opening and the restocking had been answered.

**Cause.** A statement that had locked a row did not count as [having changed nothing](call_in_written_block_misses_answered_write.md).

**Fix.** A lock counts only for a statement that can do no more than lock. So a plain `SELECT ... FOR UPDATE` of a free row still needs no leader.

**Cost.** Such a call takes a trip to the site's leader, and is refused in a cut.

**Test.** `tests/defects/core/locking_function_finds_nothing_on_old_view.py`.
