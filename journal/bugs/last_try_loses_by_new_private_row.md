# A block's third try lost in the late lane because it added a row under a new key

**How it showed.** At `dca01ee1`, with the simulator's contest held six times over, in seeds 640000157, 640000228 and 640000380 with `--mixed --unique`. A last try had its lease, and its COMMIT then waited for the late clock, which ended the lease.

**Cause.** Each try wrote a receipt under a key of its own, as a block does that draws an id. In the late lane a write to an early table needs a fence, even if no other site holds it.
The lease's fence had only the keys of the earlier tries, so the COMMIT needed a new one, which starts a lead later. P21 is for blocks that use the same rows, so the check asks for more than that. But such a block does win with one lane.

**Fix.** In the late lane a last try fences whole each fragment that it is expected to write and that no other site holds, as it already did with indexes (`LateLane::needs`).
Doing so only where the earlier tries' keys differed was tried first, and two of the seeds then failed later on.

**What is left.** A new key in a table that other sites' writers may read can still cost a try, as [the manual](../../docs/transactions.md) says.

**Test.** `a_last_try_that_adds_a_private_row_under_a_new_key_keeps_its_lease` in `simulator/tests/promises/lanes/leases.rs`. The three seeds pass at that commit with the fix.

**Cost.** While such a last try waits for its lease and runs, the site's early transactions on those tables wait too. That is about a lead, and up to 300 ms more. No format changes.
