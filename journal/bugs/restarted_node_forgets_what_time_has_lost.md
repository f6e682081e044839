# A restarted node understated its lag after a port with a fast clock was cut off

**Found by.** An independent test of the fixes to bookings.

**How it showed.** The other nodes of its site refused the same read.

**Cause.** [What the time has lost](lag_shrinks_beside_lost_port_with_fast_clock.md) was counted only since the process began.

**Fix.** Members pass that on with the time.

**Siblings.** [All the nodes of a site restart](restarted_site_forgets_what_time_has_lost.md).

**What failed.** The node first took over all that the site had lost, although its own wall clock had made up for a part. The simulator's seed 586 caught a lag that was 33 ms too large.

**Cost.** None.

**Test.** `tests/defects/bookings/restarted_node_forgets_what_time_has_lost.py`.
