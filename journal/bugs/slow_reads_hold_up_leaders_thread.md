# A disk that was slow to read held up the leader's thread again and again

**Found by** [a run at full size](../where-the-time-goes.md), in which a core thread was blocked for 819 ms.

**How it showed.** With reads of 250 ms, and one write a second that needed a row from the disk, each of ten such writes held up a writer whose row was in memory.

**Cause.** Other threads run new transactions first only while reads have taken a quarter of the last 250 ms. That had always ended before the next such write came.

**Fix.** One read of 100 ms or more, on any thread, counts for a hundred times its length, and a minute at most.

**What is left.** The first slow read can still be the leader's own, and so can the reads for streams and feeds. Reading only from the cache on that thread would end the first,
but would hand every miss to another thread, also on a fast disk.

**Cost.** A thread that loses its core for 100 ms in the middle of a read has transactions run ahead for 10 s, which takes more CPU.

**Test.** The script of this name, and `one_very_slow_read_counts_at_once_and_for_long_but_not_for_ever`.
