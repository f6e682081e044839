# A detour that worked was never shortened

**Found by** [a run with 90 links cut](../the-table-of-bad-lines.md), in which two ports had a tenth of their reads over 2 s old.

**Cause.** The first way to answer was kept until it failed or the link came back, even once a far shorter one worked.

**Fix.** After 5 s on a detour, a leader probes one way a second that the plan says is a quarter and 40 ms shorter. It changes only if the echo is that much quicker than its pings too, since a plan knows of no thin or busy relay.

**Cost.** That probe, for as long as such a way stays cut. Packets can overtake each other at the change.

**Test.** `a_long_detour_gives_way_to_a_short_one_that_has_come_back_and_that_costs_no_refusal`, in the simulator. The run with 90 links has not been repeated.
