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

## Chains

Runs that write rows which others have written since are made again, in a row on another thread, each on a guess at what the last one leaves.
The leader keeps such a run if it finds the same value and `_version`. That is sound only where no run depends on a row's position. SQL cannot, but advisory locks do, so their rows and indexes' are never guessed.

**The first version (`9461f026`) had one chain at a time.** On a quiet machine with 32 cores, three times each, for 3 s after 1 s of warm-up:

| offered | done, without | with chains | median, ms, without | with chains |
| --- | --- | --- | --- | --- |
| 28,000 | 24,600, 28,000, 26,200 | 25,900, 27,500, 27,700 | 16, 55, 18 | 6.9, 6.6, 6.5 |
| 36,000 | 27,100, 27,900, 32,100 | 30,900, 30,600, 32,100 | 21, 23, 19 | 10.6, 9.1, 8.8 |
| 46,000 | 29,300, 30,900, 30,700 | 30,800, 38,600, 30,500 | 25, 23, 24 | 34, 10, 39 |

Every run refused over 1%, perhaps because it began cold. We had expected 50,000. On a crowded machine chains did harm: their one thread fell over 32 entries behind, and the leader then read every row again itself.
So the leader now takes back the work of a chain that is four entries behind.

**What we had overlooked.** A chain cannot begin until the leader has committed the last one. So the two threads took turns, and for hot rows nothing ran side by side.
The hot rows are now dealt into four tracks by a hash of their keys. Carrying the guesses on from one chain to the next would avoid the wait too, but one wrong guess would then spoil all that is in flight.

With the second runs gone, the profile showed time in functions that do almost nothing, such as `Reads::limit` and `Needs::of`. They are the first to touch memory that another core has written, one trip after another.
So the leader now reads a byte of each part of a job's runs as they arrive, and the trips overlap. A tenth of the thread went on the overlay, whose tree followed a pointer for each comparison. Its keys are now inline.

One site of three nodes, writes only, 2 s at each rate after 2 s of warm-up, with switches in one build. The machine did nothing else, **but its host was short of cores**, so all the figures are about a third worse than those above.
Each cell has two runs, but for the first row's.

| | the three core threads, µs a write | done of 34,000 | done of 46,000 |
| --- | --- | --- | --- |
| `d253b174` | 74 | 18,100 | 17,700 |
| inline keys in the overlay | 67, 69 | 20,700, 21,100 | 24,900, 24,200 |
| that, and overlapping trips | 64, 65 | 22,300, 23,300 | 20,600, 27,000 |
| that, and chains instead | 57, 61 | 24,300, 24,200 | 23,700, 27,000 |
| **all three** | **52, 53** | **29,600, 26,100** | **30,100, 29,400** |

So the overlay gains about a seventh, though against a single run. Chains gain 16% by themselves, and the overlapping trips 9%. Every run refused some writes, so **no rate with a p99 under 25 ms was found.**
The share of the writes that the leader runs again fell from 64% to between 15 and 18%. Only 3 or 4% of the guesses were wrong. The rest are rows that did not look hot when their first run ended.
The other threads take about 13 µs more for each write. Allowing only two small jobs at once, to make them larger, gained nothing: 26,200 and 31,200.

A chain adds a hand-over to a write's wait, and dense's leaders count as busy whenever their host is slow. So chains are made only from 10,000 runs a second on, which no port of dense reaches. That limit was added after these runs.

**Checks.** A script catches the planted `TrustGuess`, which four minutes of random seeds did not. The seeds that run every transaction ahead also make chains at any rate.
So did a build on which `verify` ran for 100 s with its default faults: 72,432 attempts, and no anomaly.

**What stands between this and 50,000.** The leader's thread is still the limit, and nothing in it is large. With chains, and before the overlapping trips, its profile was:

| | share |
| --- | --- |
| judging and committing, with the overlay's inserts | 18% |
| the second runs that are left | 12% |
| validating, and the read rule | 12% |
| receiving requests, and opening their transactions | 10% |
| sending, and waking other threads | 8% |
| finding hot rows, and making chains | 8% |
| emptying the overlay | 7% |
| applying entries | 5% |

It must come down to about 14 µs a write. The next step would be for the other threads to hand over one flat record for each run, with its reads' hashes and its part of the entry already encoded.
The leader would then free nothing that another core has made, and one table could serve as both the overlay and the record of rewritten keys.
