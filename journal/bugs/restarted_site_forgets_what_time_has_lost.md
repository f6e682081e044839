# A site that restarted as a whole understated its lag after a port with a fast clock was cut off

**Found by** reading the fix of [its sibling](restarted_node_forgets_what_time_has_lost.md).

**How it showed.** The lag was too small by the 8 s that the other port's clock was ahead.

**Cause.** A node starts from its wall clock, which takes the site's time back by its whole lead. Only running members knew of that lead.

**Fix.** While there is one, the leader logs its time and its wall clock with each collection of garbage. A node that has started since also dates earlier ticks by that reading.
The reading with the greater lead stays for as long as any copy stands before it, so a second restart loses nothing.

**Siblings.** [A clock that is slow by less than the downtime](restarted_port_with_slow_clock_passes_max_lag.md) cannot be told from a right one.

**Cost.** If the leader's wall clock was slow, a restarted node overstates the age of what stood still before then by as much, up to 10 s.

**Test.** `tests/defects/bookings/restarted_site_forgets_what_time_has_lost.py`, and a unit test in `network_time.rs`.
