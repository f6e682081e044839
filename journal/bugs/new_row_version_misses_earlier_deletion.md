# A new row's `_version` missed an earlier deletion

**How it showed.** In an independent check of clients' records, with no fault: two transactions each deleted a row and inserted another, and their versions fitted no serial order.

**Cause.** The highest deleted version is in the frontier, under no key. A run that was kept through a wait, made ahead, or made on another thread was checked only by its keys.

**Fix.** A run notes where its new rows start, and is made again if a deletion has passed that (`run/numbering.rs`). Counting that as a conflict would have refused
every long insert beside a busy queue, so a long run's repeat starts 2^20 higher.

**The same mistake elsewhere.** The simulator now makes each reused short run again, and compares answers, writes and first versions (`run/audit.rs`). It caught my first fix leaving out
runs that fail. It also showed `is_past_version` reading past the memo, with the same outcome either way. Such a run is no longer kept. By reading: the keeper of locks changes
only with a step of the placement, which ends all kept runs. `peek` serves the planner and sequences, which are outside the serial order. [Groups](group_row_version_misses_other_members_deletion.md) needed more.

**Test.** The script of this name, and `simulator/tests/promises/versions.rs`, which fails with `OverlookDeletions` planted.

**Cost.** One more run for an insert that overlaps a deletion of a higher version. A long insert's versions then jump.
