# A block could lose its third try when a reseed began

**How it showed.** Seed 96060436 with `--schema`, at `415c2f8e`: with no fault, a block lost three times (P21). A holder fell off a stream of 300 bytes during the third try.
A real node keeps 1 GiB of its stream by default, and at least 1 MiB, so there a holder must be that far behind.

**Cause.** When a reseed begins at its writer, or ends at its holder, the leader gives up its fences at that peer. It also ended every lease (`Scheduler::give_up_on`).
Other writers then changed the block's rows.

**Fix.** It ends only the leases that have a fence at that peer. Those must end: the peer may never hear of the fence, and counts as out of reach while it is reseeded.

**Test.** `a_block_wins_its_last_try_although_a_reseed_begins_meanwhile` in `simulator/tests/promises/hot_sessions.rs`.

**Cost.** None known.
