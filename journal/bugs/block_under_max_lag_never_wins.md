# A block under a small `max_lag` never won

**How it showed.** With `max_lag` at 50 ms or 0, a booking on a busy row got `40001` on all of eight tries.

**Cause.** The leader counted the limit from the COMMIT's arrival, and not from the block's first query. So the COMMIT waited for the clock, which ended its lease.

**Fix.** A block whose snapshot has met the limit sends that position instead. Its request for a lease carries the limit, so its first query does not wait for a clock that it has stopped.
Under `max_lag = 0` that needs every writer to have answered, or a lease that was asked for under the limit.

**Test.** The script of this name. A block with a request that sets the limit along with its COMMIT still waits.
