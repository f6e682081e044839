# Behind a fast clock, `max_lag = 0` misses answered writes

**Found by** an independent attempt to break [the fix for exact readers](exact_reader_misses_write_behind_fast_clock.md).

**How it shows.** A's clock is 1 s ahead and all that it sends is 200 ms late. All of 10 reads at B missed a sale that A had answered, with a `lag_ms` of 0. None did with a right clock.

**Cause.** The view's floor is the reader's own time (X17).

**Fix.** Before its first answer, a read under `max_lag = 0` tells its leader which copies it has read, as a write that changes nothing does (`session/src/transaction/states/confirming.rs`).
The leader asks those writers, unless an assurance covers the read, and the read runs again at or after the position that it is given. Under this setting report copies and `late_tables` are asked about too, also for writes.
We had thought that this takes a new message. It takes none.

**Cost.** Such a read of copies runs twice, and takes a trip to its leader, which can refuse it as it can a write. If a writer is asked, it waits a round trip and a link more. Each of those waits has its own 2 s.
A read of the site's own rows costs what it did.

**Left.** [A block's later queries](later_query_misses_write_behind_fast_clock.md) go by the clocks. So do `lag_ms` and any other `max_lag`, which are spans of time (X17).

**Test.** The script of this name.
