# A hub's own cycle was taken for a queue, and its door refused bookings

**How it showed.** `world` at 25,000 a second refused up to 1.6% of its bookings on a quiet host. Nearly all had `53T01`, and the examples all named one of the two busiest ports.

**Cause.** A leader says that work is queueing if it has not drained for 20 ms, and 32 transactions have come meanwhile. In [cycles](../cycles.md) it rests for 25 ms on purpose,
and only those two ports get about 32 writes in that time. Their nodes then limited their places. That shortens no cycle, so the sign stayed, the line grew, and its excess was refused.

**Fix.** After a rest, the spell begins with the next poll. A leader that cannot get through a cycle's work leaves its cycles, and is judged as before.

**Test.** `the_bookings_that_gather_for_one_cycle_are_not_taken_for_a_queue`, which fails without the fix. On 20 real ports, with a hub offered 790 bookings a second, it did 705 where it had done 489, in one run each.
The cause was worked out from the code and those figures. `world` at 25,000 was not run again with this fix by itself.
