# A long write on a hot row was refused if another had just committed

**How it showed.** Writes that each computed for 0.35 to 0.7 s from a hot row were sent one after another, with no fault and no `statement_timeout`. Up to every second one got `57014` (P131).

**Cause.** After a run has had the site to itself, the site rests for four times as long. The next one's wait for that counted against its 2 s for other nodes. And an eager write
that found, in its run with the site, that it needed a fence had to wait out the rest after its own run, holding that fence.

**Fix.** In `core/src/leader/commit/long.rs`. A transaction that has computed for over 100 ms may wait for the rest for 15 s, as one may for memory, and gives up its fences meanwhile. A briefer one gets no more time, but interrupts a rest
that would outlast it, and the rest is made up afterwards. A run that needs a fence gets the site again at once in either lane. Allowing 15 s to all was tried first. The simulator's seeds refused it, since ordinary writes then took over 4 s.

**What is left.** The site gives such runs a fifth of its time. If more was asked of it for long, they still got `57014`, until [another fix](queued_long_writes_are_refused.md). A schema change that has already fenced the catalog gets no more time, since it holds up writers.

**Test.** The last three in `crates/simulator/tests/promises/long_runs.rs`, and `tests/promises/long_writes.py` on real processes.

**Cost.** Such a write can take up to 15 s longer to be answered or refused. An eager one may have the site twice in quick succession. No format changes.
