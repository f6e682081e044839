# A block read a replaced row after a write that changed nothing

**Found by** an independent test of bookings.

**How it showed.** It tried to sell at its own port, found no slot, and was shown a partner's number from before an answered change.

**Cause.** Only the run that had the fruitless write was confirmed. With nothing written, no COMMIT replayed the later reads.

**Fix.** Each later read of a further copy is confirmed too, until the block has written. One that has a lease or a window, or is about to ask for one, leaves that to its COMMIT. See [the rule](../answers-without-a-replay.md).

**Siblings.** A read after a failed write or a `nextval`. A query that fails for its rows after a write, since no COMMIT follows. The later rows of a streamed answer, for which the COMMIT runs the query again.

**Cost.** One more request to the leader for each such copy, and a round trip to its writer if the read is not covered.

**Test.** The script of this name, and `answers_without_replay_are_stale`.
