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

## Towards 50,000

**Still missed.** A saturated leader's thread took 26.7 µs a write in a later profile: 9.5 to run the conflicting ones again, 4 to judge and commit, 2.3 to validate, 1.7 to empty the overlay,
and about 2.5 for the gateway and the sockets together. So moving the gateway away would gain under a tenth, and was not tried. One site's nodes already have eight client threads.

The leader used to remember the keys of 32 to 64 entries, and now only those since the oldest run that is left. Looking reads up fell from 2.0 µs to 0.4 in profiles, with 0.5 more to forget them. Jobs have 16 programs, and not 4, unless the disk is slow.
The rate did not move: 26,800 to 28,700 a second before, and 27,600 to 28,400 after, on a slower host than above.

**Chains** are built but not merged (`9461f026`). Runs that write rows which others have written since are made again, in a row on one other thread, each on a guess at what the last one leaves.
The leader keeps such a run if it finds the same value and `_version`. That is sound only where no run depends on a row's position. SQL cannot, but advisory locks do, and their rows look like an index's.
On a quiet machine with 32 cores, three times each, for 3 s after 1 s of warm-up:

| offered | done, without | with chains | median, ms, without | with chains |
| --- | --- | --- | --- | --- |
| 28,000 | 24,600, 28,000, 26,200 | 25,900, 27,500, 27,700 | 16, 55, 18 | 6.9, 6.6, 6.5 |
| 36,000 | 27,100, 27,900, 32,100 | 30,900, 30,600, 32,100 | 21, 23, 19 | 10.6, 9.1, 8.8 |
| 46,000 | 29,300, 30,900, 30,700 | 30,800, 38,600, 30,500 | 25, 23, 24 | 34, 10, 39 |

Every run refused over 1%, perhaps because it began cold. We had expected 50,000. On a crowded machine chains did harm: their one thread fell over 32 entries behind, and the leader then read every row again itself.
That commit has a guard against this, which has not been measured or tested. Before the guard, 180 seeds passed, and a script caught the planted `TrustGuess`, which four minutes of random seeds did not. `verify` has not been run on it.

Without any second run, the thread would still take 17 µs a write, or 58,000 a second when full. A p99 of 25 ms at 50,000 needs the overlay and the entry's encoding off that thread too.
