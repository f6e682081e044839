# Once a write at another port has looked up a booking, the plain bookings of a quiet port wait for its furthest holder

**Found by** an independent test of the fixes to freshness.

**How it showed.** Regression. After ONE write at B (5 ms away) checks that a booking of A's exists, A's plain bookings take 200-300 ms (for FAR): the first 11 after every 5 s lull, so all at a quiet port. Still so 65 s later. Before the look-up, and on d253b174: 2-10 ms.

**Cause**, by reading: watches.rs:105, a holder's wishes never expire and every ping renews `wanted_at`; watches.rs:139 forgives all debt after 5 s; a watch binds all holders, not only those that asked.

**Fix.** Open; none has been tried. It came with the fix of `booking_uses_late_row_after_its_closing`, which is kept, since a booking on a closed sailing is worse.

**Test.** `tests/defects/core/plain_booking_waits_after_one_lookup.py`, which is expected to fail.
