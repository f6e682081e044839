# A block's last try lost, if it changed the summary of a row that it had so far only locked

**Found by** seed 17 of the simulator, once [another fix](exact_reader_misses_write_behind_fast_clock.md) had changed its course.

**How it showed.** With no fault, a block that reads a group's row, locks one of its own and adds to it got `40001` three times.

**Cause.** Its second try had lost at the `FOR UPDATE`, so the rehearsal for the third wrote nothing, and its lease had no fence. The COMMIT changed a summary, waited for a fence, and lost the lease.

**Fix.** A last try fences the late rows that it has only locked, if they have a summary (`leader/commit/late/needs.rs`).

**Cost.** Such a try waits about a link for its lease.

**Test.** `a_last_try_gets_the_fence_for_a_row_that_it_has_only_locked`.
