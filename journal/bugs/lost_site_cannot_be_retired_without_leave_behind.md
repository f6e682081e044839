# A port lost in its handover could not be retired with `leave_behind = false`

**How it showed.** The port died at `clear`. The sites below it stood still, and never adopted its removal.

**Cause.** The removal inherited the tick of the step that it replaced, which a clock that follows the dead port never passes.

**Fix.** A change that replaces one at `clear`, `fill` or `fence` inherits no tick. By then every site has passed the tick of the change before, which is the only one that guards anything. Where a removal must wait for a tick, as at `switch`, a site that has been told of it leaves the lost site behind whatever the setting. That needs a coordinator whose own clock follows no other survivor that is stuck, such as the first in the order.

**Test.** `a_site_that_is_lost_at_any_step_of_its_handover_can_be_retired` and `a_site_that_others_follow_can_be_retired_at_the_switch_though_none_may_be_left_behind` in `crates/simulator/tests/promises/retirements.rs`.

**Cost.** None known.
