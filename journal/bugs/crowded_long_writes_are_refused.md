# Writes of half a second were refused because they shared a processor

**How it showed.** On a node that was kept to one processor, four writes that each computed for 0.5 s from a hot row all got `57014` (P131). It was first seen on a very busy machine.

**Cause.** The leader starts four runs at once, and gave up a transaction whose two runs each took over a second by the clock. It was the leader's own other runs that made them so slow.

**Fix.** Such a transaction now tries with the site before it is given up, if its last run had a processor for under a second, and took under a second for each run that was going at once (`LongRuns::finish`).
The run with the site still has one second by the clock, since other writes wait by the clock. So other programs on the machine can still cost a write its chance.

**Test.** `tests/defects/reads/crowded_long_writes_are_refused.py`. The simulator's runs never share a processor.

**Cost.** A write that is slow because it waits for the disk, beside other long runs, may hold up the site for a second and then be refused all the same.
