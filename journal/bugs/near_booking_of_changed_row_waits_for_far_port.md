# A write that reads a near port's row which has just changed waits for the site's slowest copy

**Open.** It is what is left of [this bug](near_booking_waits_for_far_port.md), and was found while fixing that.

**Cause.** The reader must come after the change, and with one lane a site has one clock, which follows its slowest copy.

**Why one lane has no fix.** Once the reader is answered, every later transaction at its site must come after it, and so after the change. One that reads the far port then needs that port's mark past the change.
So either this reader waits for the far port, or the next plain booking does, which must be local. A position ahead of the clock would not help, since its answer waits for the present for the same reason.
Only a far port that promises ahead of its time spares both, and that is what two lanes are. Its own writes would then wait for the lead, in networks that today have no wait at all.

**Test.** The script of this name, which is expected to fail.
