# A third try lost to a write that its lease had not foreseen

**Found by** the simulator, in [fourteen seeds](../seeds-of-format-12.md). The sell-out was found by reading.

**How it showed.** With no fault a third COMMIT got `40001`, because it waited for a fence, which ends a lease.

**Cause.** A lease has the fences that its rehearsal needs. Where the first two tries had windows and lost at a `FOR UPDATE`, the rehearsal had none of the block's writes. And it has an earlier try's values, so it did not show that the third would change a summary.

**Fix.** A second try that the leader finds to have lost at a `FOR UPDATE` goes on with its snapshot, as one does that gets no turn, and fails at COMMIT. It fails at once only if the first try has shown the rest. A last try fences all its rows in tables with a summary.

**Siblings.** Fencing every private table was the first idea. It would have missed early tables with copies, and held up their readers. Not fixed: two tries that both lose before COMMIT in another way, as when a window moves the snapshot of a block that has had answers, or a plain read waits for a deferred row, still leave the third a short rehearsal. Going on after a deferred row too was tried. `phases_grow_for_blocks_that_miss_their_windows_and_shorten_afterwards` then lost 10% of its bookings against a limit of 5%, as it does on many seeds in any case.

**Cost.** Such a second try runs its remaining statements in vain. A third try that writes a table with a summary waits about a link for its fence, and partners' reads of those rows wait for its lease.

**Test.** `tests/defects/bookings/third_try_loses_to_write_that_is_new.py`. All six of its blocks lost their third try before. The old seeds no longer take that course.
