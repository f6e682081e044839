# A site stayed at the fence of a change that had been undone

**How it showed.** By reading, as what [an earlier fix](retire_asks_site_at_outdated_fence.md) had left, and then on four real sites. B was cut off at `fence`. The coordinator A fell back, the change was undone, and A was lost.
After the heal B still refused its group's writes (`42501`). With `admin_sites` of A and B, both `retire` and the undoing were refused for good.

**Cause.** A site leaves the fence without the coordinator once all the others have refused that step. These were in the next change, which only the lost coordinator could have told it of.

**Fix.** A site that has refused the switch also falls back if it finds another in a later change (`Coordinator::stand_in` in `core/src/leader/control/change/coordinator.rs`). That is safe because a change that any survivor has switched in
cannot be followed by another until this site has switched too, or has been removed, and nobody reports to a removed site. `retire` may then ask for the change to be undone first, as for any change before `switch`.

**Test.** `a_site_leaves_the_fence_of_a_change_that_another_knows_to_have_been_replaced`, in `simulator/tests/promises/retirements.rs`. On the real sites the undoing, the retirement and the write then succeeded.

**Cost.** None. No message has changed.
