# Behind a fast clock, a write misses those of a port that counts as silent

**Found by** an independent attempt to break [the fix for exact readers](exact_reader_misses_write_behind_fast_clock.md).

**How it shows.** A's clock is 1 s ahead and all that it sends is 200 ms late. B's uplink then slows by 1.5 s. Of 223 writes at B, 138 missed a sale that A had answered. None did before that, or with a right clock.

**Cause.** Once B's pings have had no echo for 450 ms, `must_ask` (`leader/commit/currency.rs`) goes by the clocks, although A's stream still comes.

**Open.** No fix was built. Asking for as long as any ping comes would end this case. But with B's uplink cut, every booking would then be refused although its copies are current, which widens [another bug](slow_uplink_stops_plain_bookings.md). Asking only for exact readers is left to try.

**Test.** The script of this name, which is expected to fail.
