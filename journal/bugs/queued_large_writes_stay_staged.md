# Large writes kept their pieces in every node's memory while they queued

**How it showed.** In the simulator, four writes of 300 kB were staged, lost to a small write, and then [queued](queued_long_writes_are_refused.md) for the site. All four stayed staged meanwhile.
Nodes keep staged pieces in memory, and no budget counted these, so only the length of the queue bounded them (P64).

**Cause.** A run's share of the memory was given back when it conflicted, but its pieces were discarded only when the next run began. That can now be minutes later.

**Fix.** They are discarded when the transaction begins to wait in the queue, or for memory (`Scheduler::attempt`). It must run again in any case.

**Test.** `large_writes_leave_no_pieces_staged_while_they_queue` in `simulator/tests/promises/lanes/long_writes.rs`.

**Cost.** None known.
