# A joining site that was lost just after the switch was proposed held the change at the fence for good

**How it showed.** From reading, and then in the simulator. A cluster of one site was adding a second, which was lost within a round trip of
the proposal. The founder could not undo the change, since the other might have switched, and could not retire a site that had never joined.

**Cause.** Any site but the coordinator could be the first to switch, also one that was only joining.

**Fix.** A joining site neither takes up a proposal nor refuses one: it follows (`deciders` in `core/src/leader/control/change/coordinator.rs`).
A coordinator whose other sites are all joining switches by itself, and they can then be retired like any others.

**Test.** `a_lone_founder_gets_rid_of_a_joining_site_that_is_lost_around_the_switch`.

**Cost.** A joining site switches up to a round trip later.
