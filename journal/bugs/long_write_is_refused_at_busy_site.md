# A long write is refused for as long as its rows are busy

**Open.** The refusal (`57014`) has no effect. A review of the manual's exceptions listed it (P131).

**Cause.** A long write is refused once 16 writes have waited 25 ms for it. That [keeps one statement from stopping a site](../long-writes-and-hostages.md).

**Why no fix keeps both.** The write computes for 0.4 s from a row that changes every millisecond. In a serial order no other write of that row lies between its read and its commit.
Nor can it be put before writes that have been answered, since readers have seen those without it. So either they wait for its whole run, or it does not commit. `tidemark.hold_writes` chooses.

The same argument covers the other side: a long write that is sent in a loop holds up to 15 writers of its rows, for a fifth of the time. To spare them it would have to be refused.

**Test.** `tests/defects/reads/long_write_is_refused_at_busy_site.py`, which is expected to fail.
