# A coordinator that went away at `fence` stopped a moving group

**How it showed.** Nobody could write a group that was changing hands, the change could not be undone, and the coordinator could not be retired.

**Cause.** The coordinator was the first to switch. The others could not tell whether it had, so only it could fall back.

**Fix.** The coordinator now only proposes the switch, and follows the first site that makes it. A site that loses touch with it before that logs a refusal to be first. Once all have refused, they fall back to `fill`, and the coordinator follows when it returns (`core/src/leader/control/change/mod.rs`). If the only site that can have taken up a proposal is lost, as one of two may be, its removal undoes the change.

**Test.** `sites_that_lose_the_coordinator_at_the_fence_agree_on_a_way_out_and_it_follows_them` and the two after it in `crates/simulator/tests/promises/retirements.rs`; `crates/tidemark/tests/interruptions.rs`; `tests/defects/placement/coordinator_away_at_fence_stops_group.py`. Two simulator scripts, in `settling.rs` and `slow_copies.rs`, relied on the coordinator switching first, and were restaged. Each still fails without the fix that it guards.

**Cost.** A new field in each step. `fence` lasts half a round trip and a commit longer. An election at the coordinator may now cause a fall back. A site that goes away at `switch` itself still stops a moving group until it returns or is retired.
