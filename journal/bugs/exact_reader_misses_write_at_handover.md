# Behind a fast clock, a write misses those of a port that changes its leader

**Found by** an independent attempt to break [the fix for exact readers](exact_reader_misses_write_behind_fast_clock.md).

**How it shows.** A's clock is 1 s ahead, all that it sends is 1.1 s late, and its leader gets SIGTERM. About 20 of 110 writes at B missed an answered sale. None did at 200 ms, after SIGKILL, or with a right clock.

**Cause.** With no assurance, `must_ask` (`leader/commit/currency.rs`) goes by the clocks if the writer has just been silent, so that bookings go on during a failover.

**Open.** No fix was built. Waiting for the new leader's word would stop every partner's bookings at each failover. Waiting only where the link was too slow for an assurance before the silence is left to try, but the bug also shows at 600 ms.

**Test.** The script of this name, which is expected to fail.
