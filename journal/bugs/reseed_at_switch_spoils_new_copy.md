# A reseed just before a switch left a new copy unreadable

**How it showed.** "A read with no demands waits", in seeds 720302592 with `--reshape` and 600396 with `--retire`, at `a4fe59d`. In the trace of each, a source of the new copy
reseeds the holder at about the time of the switch.

**Cause.** A reseed moved the position from which the new copy is exact up to its own end. But the site had already said that it was ready to switch,
and cannot take that back. A slower copy then sent reads back to before that position.

**Fix.** In the Fence stage, if a snapshot from after the fill is kept where the source's stream stood, the reseed leaves an ordinary gap from there, and the
new copy keeps its start (`has_snapshot_after_fill` in `leader/control/change/readiness.rs`). A site is also not ready while an older gap could be widened over its new copies.

**Test.** `a_reseed_just_before_the_switch_leaves_a_new_copy_readable_beside_a_slow_one` in `simulator/tests/promises/slow_copies.rs`.

**Cost.** One more field in the log's `Reseed` event. A switch may wait for a gap to leave the window of history, which is 5 s.
