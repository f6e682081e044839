# The simulator held a long write to the bound of an ordinary one

**How it showed.** Seed 207, at an earlier commit. A write that read 100 changes of a feed queued for 19 s, committed, and failed the check of the 2 s. Seeds 500470059 and 501300045 did the same at `e5d60b41`. A script now makes one wait for over 15 s at will.

**Cause.** The check was wrong, and the wait is as promised. P50 bounds waits *for other nodes*. This write waited for its own leader, behind older long writes, as [the guarantees](../../docs/guarantees.md) say.
Ending that wait after 2 s would refuse a write that P131 says must commit. And the write was long: in pages of one change, its read took more work than a node's own thread may do.
But the check took a write for long only if it had `Op::Compute`, and then allowed it any time at all, even past its client's timeout.

**Fix.** In `simulator/src/check/refusals.rs`. The server behaves as before.

- A write is also long if the simulator has seen it do over 30,000 units of work, or produce about 256 KiB. The leader's own opinion is not asked.
- No long write is excused outright any more. With a `statement_timeout` it has the same bound as any other.
- Without one, it gets on top of that only the time that its site's background runs took meanwhile, and the rests that those earned by having the site to themselves.
- A write that has been refused memory still has 15 s more at most, and only while that queue moves. But the queue may now stand for as long as such runs took, since a queued write keeps its memory.
  Two of 2,700 seeds failed on that when three writes in ten were made long. No script shows it.

So the check allows more than before only to a write that is seen to be long or short of memory, and less to every write with `Op::Compute`.
With a leader that was made to queue ordinary writes too, three of the first 81 seeds failed it.

**Test.** `a_write_that_is_long_only_by_the_feed_that_it_reads_queues_like_those_that_compute`, in `simulator/tests/promises/lanes/long_writes.rs`, fails the old check.

**Cost.** None.
