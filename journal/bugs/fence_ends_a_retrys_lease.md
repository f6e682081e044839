# A fence that came during a lease cost the block its try

**How it showed.** In seed 785001444, at `4f6761dd`, a block lost three times with no fault. Each retry's COMMIT waited for the very next tick, which ended its lease.

**Cause.** The block read an eager copy of an unawaited table, with one lane. The row had no fence when the lease was granted, so the rule of freshness found it complete.
The writer then asked for a fence. That starts above the lease's tick, but the COMMIT was judged afresh, found a fence, and fell back on the bound that needs the clock to move.
The script below shows the same without the restart that the seed had just before.

**Fix.** A COMMIT under a lease that stops the clock is not judged again for a read of a copy that the request for the lease has made. That request came after the block began, and has passed the rule.

**Test.** `a_fence_that_comes_during_a_retrys_lease_...` in `crates/simulator/tests/promises/hot_sessions.rs`.

**The same for a group's row.** The first fix left those out, and seed 976 then lost three times on one that its block only read. They now pass too, unless the request expected to write them, which excuses a read from the rule.
