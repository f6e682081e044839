# `tidemark.copies` understated the lag of reads

**How it showed.** Behind a link of 6.5 s, `tidemark.copies` said 6 s while reads stayed at one snapshot, ever further back. Demands that the
reported lag met were refused.

**Cause.** A copy outside the five seconds' window of history is read at a pin, and only its first pin was ever kept. Reports and refusals named the writer's mark instead.

**Fix.** `History::collect_garbage` keeps a second pin above each such mark or fence. When the copy passes it, it becomes the first, and a new second is
taken at the edge of the window. `tidemark.copies`, `status`, the metric and `55T02` report the position at which a read would run.

**Test.** `a_copy_behind_a_very_slow_link_moves_on_and_reports_what_a_read_gets` in `simulator/tests/promises/slow_copies.rs`. The one after it bounds the pins.

**Cost.** Two snapshots for a stalled copy, not one. In a cut they are a second or two apart, so they share nearly all their versions.
A copy that trails by L, above 5 s, is read between L and about 2 L - 4 s behind.
