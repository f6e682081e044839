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

## A clock that is set right

With clocks up to 99 ms apart, an outside check saw lags understated by 26 ms, once even after the clocks had been set right.
The common time had followed the fast clock, and eased back by one part in 5,000, so 99 ms took eight minutes. All that while a distant site,
which hears of the lead a journey late, measured its lag against too early a time.

- **Sending each site's lead over its own wall clock** would make the others exact at once. But if they moved their time by it, two
  sites whose clocks disagree would drive each other on; and using it for lags alone needs a second clock in every view.
- **Easing by one part in eight** ends it in 0.8 s, and time still never goes back. Chosen. While a clock stays wrong, the others now
  fall back by up to 10 ms between two of its pings.

A copy that has been stalled since before the correction keeps the error in its lag, because the wrong clock stamped it.

The common time shows only a clock that is ahead by more than the journey. So leaders also estimate each other's wall clocks
from their pings, as NTP does, and export that. A link that is slower one way looks like an offset of half the difference.
