# A lease and a row's line waited for each other

**How it showed.** In the simulator's `blocks` example, a few retries waited 200 ms or more at the statement that reads the hot row, and then lost. 57 leases ran out in 7 s, with no slow client.

**Cause.** A retry had a lease on all but a crowded row. The block at the front of that row's line wanted one of the retry's other rows, and waited for its lease. The retry then joined the line behind it.
Only the lease's 100 ms ended that, and the site's clock stood meanwhile.

**Fix.** A locker that waits for a lease lets others pass, if any are approaching its rows.

**Test.** `a_locker_that_waits_for_a_retrys_lease_...` in `crates/simulator/tests/promises/hot_sessions/crowds.rs`.
