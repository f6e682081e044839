# A block in line for a row was shown a commit that was then lost

**How it showed.** An independent review tried a limit that the manual excused. With the leader cut off, `FOR UPDATE` on a crowded row showed a value above the one that survived, and ROLLBACK said nothing.

**Cause.** [The next block got its turn ahead of the log](../handing-over-a-row.md), with the commits that the leader had only proposed.

**Fix.** That path is deleted, so a turn comes through the log. Holding back only the answer would have kept the code and none of its gain.

**Test.** The script of this name, and `simulator/tests/promises/hot_sessions/handovers.rs`, which used to require the early answer.

**Cost.** A crowded row stands idle for a sync between two blocks. When the path was added, the simulator gave p99s of 447 ms without it and 362 with it, at a sync of 1.5 ms.
At 2.5 ms, with clients 1 ms away, the row did not keep up without it. That was before three other changes, which stay.
