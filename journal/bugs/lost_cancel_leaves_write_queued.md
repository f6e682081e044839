# A queued write stayed in the queue if its cancel was lost

**How it showed.** In the simulator, a follower's link to its leader was cut for 10 ms as a client cancelled a [queued write](queued_long_writes_are_refused.md). The write went on waiting for its turn (P66).
A client that leaves is cancelled in the same way.

**Cause.** A cancel was sent once. That mattered little while no write waited for long.

**Fix.** A node sends it again whenever the leader says that the request is still queued (`Gateway::note_queued`).

**Test.** `a_queued_write_is_cancelled_although_the_first_word_of_that_is_lost` in `simulator/tests/promises/lanes/long_writes.rs`.

**Cost.** None known.
