# A write that reads a near port's late row waits for the site's slowest copy

**Found by** an independent test of the fixes to freshness.

**How it showed.** Regression, though the manual states it. One lane. B's `UPDATE ... FROM sailings o ... o.free > 0` reads only A (10 ms). If B also holds an unrelated table of FAR's: 122 ms, 428 with FAR slow, 121 with FAR dead. Without that copy: 61 throughout. d253b174: 1-6 ms (but stale).

**Cause**, by reading: Currency::blocker waits for the site's one clock, which trails its slowest copy.

**Fix.** Open; none has been tried. It came with the fix of `booking_uses_late_row_after_its_closing`, which is kept, since a booking on a closed sailing is worse.

**Test.** `tests/defects/core/near_booking_waits_for_far_port.py`, which is expected to fail.
