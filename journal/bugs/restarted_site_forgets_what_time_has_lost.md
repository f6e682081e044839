# A site that restarted as a whole understated its lag after a port with a fast clock was cut off (open)

**Found by** reading the fix of [its sibling](restarted_node_forgets_what_time_has_lost.md).

**How it showed.** The lag was too small by the 8 s that the other port's clock was ahead.

**Cause.** A node starts from its wall clock, which takes the site's time back by its whole lead. Only running members knew of that lead.

**What failed.** The leader logged its time and its wall clock each second, and a restarted node dated earlier ticks by that reading and its own wall clock. That passed the script.
But the simulator found lags that were larger than its bound allows, since members' clocks differ. So only the reading's own member went by it, and told the others. That still failed in 16 runs:
as far as we can tell, a node measures its downtime by its wall clock, and a step of that across the restart comes on top of the lead. It was taken out, and the bound stays.

**What could be done.** To count no downtime at all never overstates, and leaves the lesser of the lead and the downtime. The whole fix needs a bound that allows for such a step.

**Test.** `tests/defects/bookings/restarted_site_forgets_what_time_has_lost.py`, which is expected to fail.
