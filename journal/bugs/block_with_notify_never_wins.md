# A block with a NOTIFY or a claim lost try after try

**Found by** an independent test of bookings.

**How it showed.** With two lanes and no fault, a prompt block on a busy row lost ten times if it ended with `NOTIFY` or `SKIP LOCKED`, and at times with a `serial`.

**Cause.** Notifications, claims and the counters of sequences were early, so the COMMIT waited a lead for a fence, which ends a lease. No rehearsal wrote a notification. And a statement that went to the leader for its claims gave up the lease, as a COMMIT does.

**Fix.** Those tables [are late](local_booking_with_serial_or_notify_waits_for_lead.md). A rehearsal writes its notifications too, so a last try fences that table if the traffic has made it early. The request for a retry's claims names its lease in a `Reliance`, and keeps it.

**Siblings.** [Sell-outs, and writes that no earlier try came to](third_try_loses_to_write_that_is_new.md).

**Cost.** A leader of format 12 does not know such a request for the lease's own, and may have it wait until the lease ends.

**Test.** `tests/defects/bookings/block_with_notify_never_wins.py`.
