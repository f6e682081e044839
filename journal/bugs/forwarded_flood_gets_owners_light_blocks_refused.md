# A forwarded flood had the owner's light blocks refused

**Found by** an independent test of overload.

**How it showed.** Beside a flood of forwarded writes, the owner's blocks of one row got 555 done and 247 of `53T01`. Beside a local flood they got 1,185 done.

**Cause.** Forwarded writes pass no door at the owner, so its doors blamed the only kind that they saw.

**Fix.** The same as [for a flood at one node](flood_at_one_node_refuses_light_blocks_at_another.md), which also has the **siblings** and the **cost**.

**Test.** The script, and `a_forwarded_flood_holds_back_no_light_blocks_at_its_owner` in the simulator.
