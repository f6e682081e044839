# A block's third try lost to a writer that had used up most of its time

**How it showed.** Seed 501186010 with `--mixed --unique`, at `e5d60b41`: a block lost three times with no fault (P21).

**Cause.** A writer with no timeout of its own did not wait for a lease that might outlast its deadline. [That was thought](hasty_writer_spoils_last_try.md) to take a fault or overload.
But waits for fences and for the site can use up its time too. The seed allowed 700 ms, where a server allows 2 s.

**Fix.** It waits for a last try like any other writer, and its deadline is put off by what is left of that lease (`core/src/leader/commit/leases.rs`).

**Test.** `a_last_try_is_not_overtaken_by_a_writer_that_has_used_up_most_of_its_time`, in `simulator/tests/promises/hot_sessions.rs`.

**Cost.** Such a writer may end up to 300 ms later for each last try that it meets. No format changes.
