# A large write that computed little was refused behind the queue of long ones

**How it showed.** In the simulator, a write of 300 kB that read a hot row got `57014` behind eight writes of 0.2 s (P131).

**Cause.** Only a transaction that had done much work counted as [queued](queued_long_writes_are_refused.md). One that was long only by its size had the usual 2 s, while older ones took the site and the threads.

**Fix.** One that produces more than 256 KiB queues too (`LongRuns::adopt`).

**Test.** `a_write_that_is_long_only_by_its_size_queues_like_those_that_compute` in `simulator/tests/promises/lanes/long_writes.rs`.

**Cost.** It waits where it was refused.
