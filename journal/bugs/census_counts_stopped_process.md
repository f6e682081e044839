# A census counted a process that had stopped

It lost acknowledged writes. It needed a full disk, and two of three nodes' processes that froze, were replaced, and returned together.

**How it showed.** In an attack on [an earlier fix](stopped_keeper_still_vouches.md), with the consensus crate driven by hand. The story is the same, but the two old processes return at once, where that test had them take turns.
The stopped keeper no longer vouched. But it reported to the restarted follower's census, and saved its claim. The follower and the other old process then elected a leader without the write.

**Cause.** A stopped keeper's successor does not wait for a full disk, since the keeper helps nobody to vote. It still did, through a census.

**Fix.** A claim to a seat does not count as heard by a process that has stopped (`claim_seat`).

**Test.** `a_census_does_not_count_a_process_that_has_stopped`, in `consensus/tests/seats/stopping.rs`. It was not staged on real processes.

**Cost.** A census that is under way when another node stops gracefully waits for that node's return, as it would had it begun a moment later. No format or message changes.

**What no fix can reach.** If the old keeper's machine starts a new process on its old disk, the write is still lost. Two disks are then rolled back and the third has saved nothing, so no disk in reach has a trace of it.
To all three, that looks like a restart beside one full disk, which must go on. It is X1 in [the promises](../../tests/promises/promises.md).
