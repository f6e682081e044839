# A read of three seconds was refused

**How it showed.** With no fault, a read of a report copy that computed for over 2 s got `55T02` if it directly followed another statement, or had `max_lag = 0`.

**Cause.** The copy sent it back to just before what it demanded. It computed to its end all the same, and was then told to wait. But the 2 s
for waits were counted from the statement's start, and were gone.

**Fix.** A statement's longest attempt does not count against the 2 s (`Runner::run_job`). Further attempts do, so a read of a stalled copy is still
refused in bounded time. And a long read stops as soon as it stands too far back (`Run::keep_snapshots`), so it does not do its work twice.

**Test.** `tests/defects/reads/read_of_three_seconds_is_refused.py`, and `a_long_read_that_must_wait_for_a_copy_says_so_before_it_does_its_work` in `simulator/tests/promises/slow_copies.rs`.

**Cost.** None known. A read that comes to the copy only at its end still runs twice.
