# Two defect scripts failed to lose their port at the switch

**How it showed.** CI on a busy machine: `port_lost_at_switch_leaves_no_way_out` and `heir_refuses_constraint_with_wrong_code` said NOT STAGED three
times running, with the change at `fill`.

**Cause**, from reading `Driver::follow_on`. Both killed the port 0.15 s after `retire` had printed `fence`. If the switch has not been decreed by then, the
driver finds a site silent at the fence, and goes back to `fill`, as it should.

**Fix.** They go by the nodes' logs, and kill the port once any site has taken the switch, from which there is no way back (`tests/defects/_steps.py`).
The delay of 300 ms is now on the port itself, so that it dies before its word of being ready has left. Their checks are unchanged.

**What is left.** The state is not quite still: a script that is itself stalled for 300 ms lets the change settle, and then says NOT STAGED.

**Test.** Each staged its fault and passed 30 times of 30, beside builds that took about half of the cores.
