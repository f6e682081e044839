# `apply` of a large placement never ended

**How it showed.** With 1,000 tables and 150 groups in the file, a small `apply` swung between `fence` and `fill` for good. Local writes stalled for seconds, and some failed.

**Cause.** At every step each site worked the whole placement out again on the node's own thread, several times over. That outlasted `Tuning::silence`, so the coordinator fell back from `fence`, which was one more such step. Each `status`, which `apply` keeps asking for, also searched all tables for the name of every copy.

**Fix.** A node works out each plan of a change once (`StagePlans` in `core/src/context.rs`), and finds a layout's name in a map. After each fall back, the coordinator waits one period of silence longer at `fence`, up to ten. Writes still stall while a plan is first worked out: for up to 2.8 s in the script, on a busy machine with a debug build.

**Test.** `a_change_ends_although_a_site_falls_silent_at_every_fence` in `crates/simulator/tests/promises/retirements.rs`. `tests/defects/placement/apply_of_large_placement_never_ends.py` depends on the machine's speed.

**Cost.** A node keeps up to five plans during a change. If a site keeps coming and going, writes that need it under the new placement may be refused for up to 4.5 s at a time.
