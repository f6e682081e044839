# A function in a block that has written finds nothing to change

**Found by** an independent test of the core.

**How it showed.** At a cut-off holder, after an INSERT in the same block, `SELECT book()` and a writing WITH answered 0 for a berth whose opening had been answered.

**Cause.** A statement counted as having changed nothing only if its whole block had, or if its tag had a count of 0.

**Fix.** Each answer says whether its own statement can write, and has neither written nor locked anything. One that only draws from a sequence is left out.

**Cost.** Such a statement takes a trip to the site's leader, as an UPDATE of no rows does, and is refused in a cut.

**Test.** `tests/defects/core/call_in_written_block_misses_answered_write.py`.
