# Behind a fast clock, a write misses those of a port that changes its leader

**Found by** an independent attempt to break [the fix for exact readers](exact_reader_misses_write_behind_fast_clock.md).

**How it shows.** A's clock is 1 s ahead, all that it sends is 1.1 s late, and its leader gets SIGTERM. About 20 of 110 writes at B missed an answered sale. None did at 200 ms, after SIGKILL, or with a right clock.

**Cause.** With no assurance, `must_ask` (`leader/commit/currency.rs`) goes by the clocks if the writer has just been silent, so that bookings go on during a failover.

**Fix.** [The same as for a silent writer](exact_reader_misses_write_of_silent_writer.md): the new leader is asked.

**Cost.** A write that comes after the old leader's last assurance has ended waits for the new leader's answer or its first assurance, which is up to a round trip more.

**Test.** The script of this name.
