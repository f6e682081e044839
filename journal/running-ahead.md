# Keeping what prefetching computes

**The problem.** One site did about 21,000 writes a second, against a target of 50,000, which leaves its leader's thread 20 µs for each.
A busy leader already had other threads run every write, to bring its rows into the cache, and threw the results away. In a profile of one
saturated site, after [the other changes](a-short-path.md), that thread spent about 31 µs on a write, and 18 of them running it again.
The scan of a cancellation was 5.5 of those, since a scan always goes to RocksDB, however warm.

## Options

| option | why not, or why |
| --- | --- |
| Run at the gateways, and validate at the leader. | The result and its reads would cross the network, in a new message. A gateway's view is older than the leader's. |
| Share the leader's overlay with other threads. | Fewer conflicts: 7 to 14% by the Zipf law, against up to 57%. But the core would share mutable state with threads, and the simulator could not show its races. |
| Validate by reading everything again. | It needs no record of writes, but keeps the reads, which are half of the cost. |
| Treat the run as a waiting transaction's last run, with `run/changed.rs`. | That goes by positions, and notes late writes only by fragment. With two lanes, nearly every booking would conflict. |
| **Note the keys that the last few entries write, and hold the run's reads against those.** | Chosen. The argument is six lines, at the top of `run/ahead.rs`. |

So that conflicts are cheap, a run that fails its validation still gives the leader the reads that hold. A booking of a hot voyage
then runs again, but reads only its sailing, and a cancellation seldom repeats its scan.

Keys are noted only while runs are being made ahead, so a leader that is not busy pays nothing. An event that is not known to be harmless
ends all runs ahead, so a new kind of event is safe until someone lists it.

## What it gains

One site of three nodes, writes only, on a quiet machine with 32 cores, for 4 s at each rate:

| offered a second | done, results thrown away | done, results kept | booking p99, kept |
| --- | --- | --- | --- |
| 30,000 | 23,300 | **29,800** | 86 ms |
| 40,000 | 21,700 | **31,600** | the rest were refused |
| 50,000 | | 30,200 | the same |

That is 1.3 to 1.5 times as many, and **still far from 50,000 with a p99 under 25 ms.** We did not find the highest rate that keeps that p99. The leader's thread takes 31 to 33 µs a write, against 42 to 45.
By the Zipf law over half of the bookings meet a later write of their voyage and run again, and more as the queue grows. The thread also decodes, orders and logs every write, and
answers a third of them. Next we would run a voyage's writes in a row on one thread, each on the last one's result, and move the gateway off the leader's thread.

## Checks

The simulator prefetches every transaction in 15% of its seeds. The planted mistake `TrustRunAhead` is caught by the second seed.
`verify` ran for 100 s with every kind of fault, on a build in which every transaction was run ahead: 64,829 attempts, and no anomaly.

**A wrong guess.** We also planted the mistake of keeping a read whose version is above the transaction's position. Nothing caught it in 100 s of seeds,
and we believe that nothing can: a run commits only above all that it has seen, so it would merely wait for the clock. The test of
positions stays, because a late booking would otherwise wait for the whole lead of the early lane.
