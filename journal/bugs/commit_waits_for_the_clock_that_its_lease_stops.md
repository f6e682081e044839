# A retry's COMMIT waited for the clock that its own lease had stopped

**How it showed.** In seed 997 at `0c7f79e3`, a block lost three times with no fault. Its last try had a lease, but its COMMIT had to wait for the late clock, which ended the lease.

**Cause.** A writer that has no [assurance](../waiting-for-holders.md) from a site whose rows it reads, or whose clock is below that assurance's floor, waits until the clock has reached its beginning.
A block under a lease that stops the clock is dated from its request for that lease, but only where it read a late table. In these two cases it was dated from its COMMIT, which the stopped clock cannot reach.
So while a lower site was lost, no retry that read its rows kept its lease.

**Fix.** All three cases go by the request, as the simulator's check already did. The block had begun by then.

**Test.** `a_retry_that_has_no_assurance_from_a_writer_...` in `crates/simulator/tests/promises/hot_sessions.rs`. No script stages the floor. With only this fix on `0c7f79e3`, the same lease of seed 997 commits.
