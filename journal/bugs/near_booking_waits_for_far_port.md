# A write that reads a near port's late row waits for the site's slowest copy

**Found by** an independent test of the fixes to freshness.

**How it showed.** Regression, though the manual states it. One lane. B's `UPDATE ... FROM sailings o ... o.free > 0` reads only A (10 ms). If B also holds an unrelated table of FAR's: 122 ms, 428 with FAR slow, 121 with FAR dead. Without that copy: 61 throughout. d253b174: 1-6 ms (but stale).

**Cause**, by reading: Currency::blocker waits for the site's one clock, which trails its slowest copy.

It came with the fix of `booking_uses_late_row_after_its_closing`.

**Fix.** If the writer's mark is ahead of the clock, the reader waits for that mark to pass its beginning, and looks in the copy for the last write to what it read. The clock must pass only that.
The script's medians are 60 ms with FAR healthy, slow or dead, as without that copy.

**Left.** A row that [has just changed](near_booking_of_changed_row_waits_for_far_port.md). A scan of more than a page, a request for a lease, and a block's write that changes nothing also wait for the clock.

**The slower `orm` bookings** of [the last measurement](../cost-of-the-fixes.md) are another matter, by reading: they load whole rows that distant ports keep selling from. To see every answered sale, they must wait for those very ports.

**Cost.** Such a reader is looked at again with each of the writer's marks, and its keys are read once more.

**Test.** `tests/defects/core/near_booking_waits_for_far_port.py`.
