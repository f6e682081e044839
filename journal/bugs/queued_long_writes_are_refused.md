# Long writes on a hot row are refused if many arrive together

**Still open.** It costs availability (P131). A refused write has no effect.

**How it shows.** 24 writes that each compute for 0.3 s from a hot row arrive at once, with no fault and no `statement_timeout`. Over half get `57014`.
With two lanes and an eager peer, three or four writes of about 0.5 s were enough, above all as the first writes to a table. That was on a very busy machine.
Some of those were refused after only 6 to 9 s, perhaps because a run took over a second; this was not traced. At 0.2 s all committed.

**Cause.** The site gives a fifth of its time to runs that have it to themselves, and each [waits for 15 s at most](second_long_write_is_refused.md). An eager write may need the site more than once.

**What was tried.** Nothing beyond that wait. A longer one only moves the limit, and a shorter rest takes the time from all the site's other writes.

**Test.** `tests/defects/reads/queued_long_writes_are_refused.py`, which is expected to fail.
