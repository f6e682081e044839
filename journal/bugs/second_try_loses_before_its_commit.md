# A second try lost at its FOR UPDATE, so the third lacked a later write

**Found by** the simulator, as `--sql --seed 3258` at `03f6e0a8`. We went by the notes on its trace, and did not run it again.

**How it showed.** A block lost three times with no fault. Neither of the first two tries had come to its last write, so the third one's lease did not cover that.

**Cause.** A second try goes on to its COMMIT if the leader finds that it has lost while it queues for a row. But the leader does not look at the answers of a try that has a lease. Such a try moved
its snapshot after the wait, found the change itself, and ended there.

**Fix.** It keeps the snapshot from before the wait, and goes back to that if its answers have changed.

**Siblings.** A write that fails or changes no row still ends a second try that has lost, since it must not be answered from an old view. The manual excuses rows that no earlier try came to.

**Cost.** Such a try keeps its rows until its COMMIT, for one lease at most.

**Test.** `a_second_try_that_has_outlasted_its_lease_goes_on_to_its_commit`. `the_third_try_wins_though_no_earlier_one_came_to_its_indexed_write` had used the bug for its staging, and now uses that sibling.
