# A block can lose its third try when a reseed begins

**Open.** It costs only a further try: the block gets `40001`, and has no effect.

**How it shows.** Seed 96060436 with `--schema`, at `415c2f8e`: with no fault, a block lost three times (P21). A holder fell off a stream of 300 bytes during the third try.
A real node keeps 1 GiB of its stream by default, and at least 1 MiB, so there a holder must be that far behind.

**Cause.** When a reseed begins at its writer, or ends at its holder, the leader gives up its fences at that peer, and ends every lease (`Scheduler::give_up_on`).
Other writers then change the block's rows.

**What is left to try.** No fix was tried. Leases that have nothing to do with the peer could be spared. One that has a fence there must still end.

**Test.** `known_issue_a_block_loses_three_times_if_a_reseed_begins_during_its_last_try` in `simulator/tests/promises/hot_sessions.rs` asserts that it still happens,
and that it does not with the usual length of stream.
