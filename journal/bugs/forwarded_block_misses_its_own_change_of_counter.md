# A forwarded block wrote 52 to a counter, and 53 was stored

**Found by.** An independent test of counters.

**How it showed.** Alone in the cluster, the block read 50, wrote 51, was shown 50 again, and wrote 52.

**Cause.** `can_write` asked whether the node's own site writes the row. In a rehearsal that is the wrong site, so the row was taken for a copy, whose first number is repeated. The owner's replay then took the block's own change for a rival's.

**Fix.** It asks about `writing_site()`. Busy columns share the function.

**Cost.** None.

**Test.** `tests/defects/bookings/forwarded_block_misses_its_own_change_of_counter.py`.
