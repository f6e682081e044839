# A clock that is wrong by years

**The problem.** The sites' common time only moves forward, to the highest reading that anyone has. The simulator had clocks an
hour off, but its checker excuses a lag by twice the worst clock's error, so those seeds said nothing about lags. Three
scripts now judge for themselves (`tests/promises/clocks.rs`), on a link of 75 ms each way.

| fault | before | now |
| --- | --- | --- |
| The clock jumps 30 years under a running node | no effect | no effect |
| A site restarts 30 years ahead, and elects a leader before it hears from another | a lag given as 42 ms | no effect |
| A site runs 30 years ahead while cut off, and comes back | a lag given as 20 ms | the others follow it; lags are true |

Nobody was stranded, and no row was wrong. But once the time is no wall clock's, each site has it only from readings that are
as old as their journey, so lags stayed too small for good, and `max_lag` with them.

- **A site waits a second before it leads** by a wall clock that is over 10 s from where its own clock stopped. That costs a
  cold start of the whole cluster up to a second.
- **After a step of over a second, readings are corrected** by half the cluster file's round trip. Only the next 512 are: if the
  file overstates a link, its two ends would otherwise drive each other on for ever.
- A reading more than a thousand years ahead is ignored. It could have run the time to its end.

Going back was not considered: positions have been given out.

On six real nodes, with `date -s` three years either way and a 150 ms link, the lag at the holder was between 78 and 139 ms in
each of those cases, and after all had restarted with the right date. Without a fault it was 79 to 138.
