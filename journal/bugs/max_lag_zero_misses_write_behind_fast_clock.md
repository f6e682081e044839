# Behind a fast clock, `max_lag = 0` misses answered writes

**Found by** an independent attempt to break [the fix for exact readers](exact_reader_misses_write_behind_fast_clock.md).

**How it shows.** A's clock is 1 s ahead and all that it sends is 200 ms late. All of 10 reads at B missed a sale that A had answered, with a `lag_ms` of 0. None did with a right clock.

**Cause.** The view's floor is the reader's own time (X17).

**Open.** No fix was built. The read would have to ask each writer how far it has answered. Only leaders can ask, and any node serves reads, so that takes a new message.

**Test.** The script of this name, which is expected to fail.
