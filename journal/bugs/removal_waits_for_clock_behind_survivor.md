# Under `leave_behind = false`, a site that was lost at the switch could not always be removed

**How it showed.** In the simulator, in 3 of 300 scripts that cut links and killed leaders around the fence. The removal of the lost site waited
for good for its coordinator's clock "to pass the other sites' clocks".

**Cause.** While a removal waited for a tick, the clock left only the lost site behind. But the coordinator's clock followed another survivor's, which
stood with the lost site. That survivor hears of the removal only once the coordinator has adopted it.

**Fix.** While a removal waits, the clock leaves every stalled site behind (`is_removing` in `core/src/leader/time/following.rs`).

**Test.** `a_removal_at_the_switch_does_not_wait_for_a_clock_that_only_it_can_release`.

**Cost.** Until that survivor's clock has caught up, writes at the coordinator that read its rows wait or are refused.
