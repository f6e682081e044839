# Once a write at another port has looked up a booking, the plain bookings of a quiet port wait for its furthest holder

**Found by** an independent test of the fixes to freshness.

**How it showed.** Regression. After ONE write at B (5 ms away) checks that a booking of A's exists, A's plain bookings take 200-300 ms (for FAR): the first 11 after every 5 s lull, so all at a quiet port. Still so 65 s later. Before the look-up, and on d253b174: 2-10 ms.

**Cause**, by reading: watches.rs:105, a holder's wishes never expire and every ping renews `wanted_at`; watches.rs:139 forgives all debt after 5 s; a watch binds all holders, not only those that asked.

It came with the fix of `booking_uses_late_row_after_its_closing`.

**Fix.** A watch that only holders have asked for binds the writer to those alone, each from a floor of its own. A lull no longer clears the debt of a summary that is being watched.
One that has been withdrawn is still pardoned, since loading a table looks just like a run of bookings. But each further pardon takes twice as long and allows one change, until other writes have paid the debt.

**What failed.** Allowing a new wish only one change: a sell-out and a reopening then ended the watch, and `only_a_write_that_changes_what_holders_read_of_an_unawaited_row_waits` failed.
Wishes that expire were not tried, as every booking of a quiet holder would then wait for its clock.

**Cost.** After a first look-up, eight bookings and those of the next second still wait for the port that asked. Where nearly all writes are closings, the readers wait instead.

**Test.** `tests/defects/core/plain_booking_waits_after_one_lookup.py`, and `a_quiet_sites_writes_cease_to_wait_if_they_all_change_the_summary`, in which all 24 writes used to wait.
