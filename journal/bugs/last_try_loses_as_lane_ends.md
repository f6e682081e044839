# A block lost three times while the late lane was being ended

**How it showed.** Seed 60102955 at `a4fe59d` (P21).

**Cause.** With two lanes, an early row can be leased only behind a late fence. While the lane was being ended no block got one, because such fences
for every retry had once held up the tides ([retries](../retries.md)).

**Fix.** A block that has lost twice gets one all the same (`LateLane::needs`). Few get that far.

**Test.** `the_last_try_of_a_block_wins_while_the_late_lane_is_being_ended` in `simulator/tests/promises/lanes/leases.rs`. It also demands that the lane ends.

**Cost.** Each such block holds up the row's readers for one fence, and may put off the end of the lane by as much.
