# A new copy could not be read beside a slow one

**How it showed.** After `apply` had added a copy, a read that also used an older copy behind a slow link got `55T02`. In the simulator: "a read with no demands waits".

**Cause.** A new copy is exact only from the end of its fill on, and the other copy sent the read back to before that. A site was ready to switch as soon as
the new copy's own sources had passed that point.

**Fix.** A site is ready only when every mark and fence that it knows of would send a read to a kept snapshot, which is past the fill and in no reseed's gap
(`are_all_readable` in `leader/control/change/readiness.rs`). This relies on [pins that move on](copies_understate_lag_of_reads.md), or it would wait for as long as the link is slow.

**Test.** `a_new_copy_comes_into_force_only_when_it_can_be_read_beside_a_slow_one` in `simulator/tests/promises/slow_copies.rs`.

**Cost.** `apply` and `retire` stay in the Fence stage until the slowest copy has passed the fill.
