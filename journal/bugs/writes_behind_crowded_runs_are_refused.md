# Writes that waited for a thread behind crowded runs were refused

**How it showed.** With 16 writers in place of 4, `tests/defects/reads/crowded_long_writes_are_refused.py` still showed [its bug](crowded_long_writes_are_refused.md). Nine writes of 0.4 s got `57014` (P131).

**Cause.** A wait for a thread counted as a queue only while some run had been going for under a second. Four runs on one processor took 1.6 s, so each round used up 0.6 s of every waiter's 2 s.

**Fix.** A run counts as moving for one second for each run that has been going at once (`LongRuns::next`), which is as long as it may take and still get the site.

**Test.** `writes_wait_for_a_thread_behind_runs_that_may_be_slow_only_side_by_side` in `simulator/tests/promises/lanes/long_writes.rs`.

**Cost.** Behind four endless runs, a long write that gets no spare thread is refused about 3 s later than before.
