# A lease that no longer held the clock still dated its COMMIT

**How it showed.** One of 800 seeds with bad lines (13058, just after windows came) failed the check of freshness. The COMMIT had missed a write that was answered after its block began, so no promise was broken.
But the check allows that only while the clock has stood still.

**Cause.** A second try's lease now lets the late clock go after 10 ms. Its COMMIT still counted from the request for the lease.

**Fix.** A step of the late clock ends that. The check is unchanged.

**Test.** `a_commit_counts_from_the_request_for_its_lease_...` in `crates/core/src/leader/commit/leases.rs`. The seed had shifted by then, and was not run again.
