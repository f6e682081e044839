# A write that reads a near port's row which has just changed waits for the site's slowest copy

**Open.** It is what is left of [this bug](near_booking_waits_for_far_port.md), and was found while fixing that.

**Cause.** The reader must come after the change, and with one lane a site has one clock, which follows its slowest copy.

**What a fix needs.** Moving the clock past the far port's mark would make the plain bookings that read that port wait instead. So the reader needs a position ahead of the clock, as two lanes give. This has not been tried.

**Test.** The script of this name, which is expected to fail.
