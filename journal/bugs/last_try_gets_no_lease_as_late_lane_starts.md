# A last try got no lease if the late lane started while it asked

**How it showed.** Seed 960051550 with `--carry`, at `3e967151`: a block lost three times with no fault (P21).

**Cause.** Its request waited for a fence in the only lane. The late lane then started, and the request stayed in the early one, where `give_turn` grants no lease.

**Fix.** Such a request moves to the late lane (`EarlyLane::judge`).

**Cost.** It asks for its fences once more.

**Test.** `a_last_try_gets_a_lease_although_the_late_lane_starts_while_it_asks`, in `simulator/tests/promises/lanes/leases.rs`.
