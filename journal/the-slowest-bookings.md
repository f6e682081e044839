# What the slowest bookings have in common

This is from [the work that was shelved](shelved-work.md), and its figures are of that build. What it kept is now in the product, and [was measured again](inside-a-site.md).

**The problem.** On dense at 25,000 a second, `d253b174` gave a booking 3.4 ms, and 8.7 to 9.8 at p99. The targets are 2.5 and 5.
[The last look](where-a-booking-waits.md) had moved the median, and not the tail.

**The answer: they share a moment, and not a site.** About half waited for the load generator, and most of the rest for the one disk that all 42 nodes share.
With the changes below, the two calm runs gave **2.8 / 6.2 and 3.2 / 7.2, so both targets are still missed.** About 1.5 ms of the gain at p99 is the generator's, and none of the server's doing.

## How it was measured

A throw-away build (`6d106d2f`) stamped each booking's stages, and a program beside it switched the settings, placed the threads, and sampled the disk and the store's threads.
Within one load each case ran for about half a second, four to seven times in turn, which is 11,000 to 25,000 bookings. Figures are p50 / p99 in ms, on a machine with 32 virtual cores and nothing else to do.

**Only figures from one load compare, and even then p99s that should be alike differ by up to 1 ms.** A *calm* run is one from which the host stole at most 0.3 cores. With one core stolen the p99 was about 11,
with three 17, and with fourteen over a second, whatever the settings. Nine of the 24 loads were lost in that way. The figures are for the trial's switches, and not for the code as merged. The two above also had the short slices and the placing of the store's threads, which were then dropped for want of any gain.

## What they share

| suspect | what we found |
| --- | --- |
| The busiest port | No. In one run the 14 sites' p99s lay between 7.5 and 10.0, in no order, although the largest has eight times the load of the smallest. |
| A moment | Yes. The slowest 250 bookings of that run began in 41 of 175 spans of 20 ms, and a third of them in four. |
| The generator | For 37 to 63% of them, by the load, the longest stage was before its worker sent the request, or after the node had answered. |
| The disk | With the generator mended, it was for 70%: their own sync, or the wait behind the one before. A sleep of 0.4 ms in place of the sync took 3.1 / 8.2 to 2.7 / 5.4. |
| Flushes and compactions | Partly, as the next table shows. They take 1.2 to 1.5 cores, with the write-backs. |

Spans of 25 ms from one calm load, over all its cases:

| the store's threads took | the disk took | share of the time | a sync | a booking |
| --- | --- | --- | --- | --- |
| under half a core | under 130 MB/s | 19% | 0.57 / 1.5 | 2.9 / 5.8 |
| under half a core | more | 5% | 0.71 / 2.0 | 3.0 / 6.3 |
| more | under 130 MB/s | 43% | 0.55 / 2.6 | 2.9 / 7.6 |
| more | more | 31% | 0.67 / 3.5 | 3.2 / 8.4 |

## What was kept, and each change's gain by itself

| change | without | with |
| --- | --- | --- |
| **No rest.** The leader runs requests as they come. After a rest, each had waited for all the others to run. It is also less code. | 3.51 / 9.5; 3.75 / 9.4 | 3.24 / 8.7; 3.33 / 8.0 |
| **Send, then apply.** A poll has two halves, and entries and commits go to the other members between them. | 3.24 / 8.7; 3.75 / 9.4 | 3.20 / 7.3; 3.77 / 9.0 |
| **Neighbours share the core at their border.** By rounding, a site that was due 1.5 cores had one. It costs 2 to 6% more CPU, and matters only where sites share a machine. | 2.93 / 7.5; 3.12 / 7.6; 2.96 / 7.0 | 2.98 / 7.0; 3.24 / 7.2; 2.83 / 6.2 |
| **A lone client's thread runs its write** at the leader. That is one hand-over of four. | see [below](#a-lone-insert) | |

The second pairs in the first two rows are from a load with 0.4 to 0.9 cores stolen. Both sides of each pair for the border had some of the changes that were not kept.

### The generator

`bench` now keeps its workers on the cores that local nodes leave free (`bench/src/spare_cores.rs`). It reads the nodes' affinities each second, so it lets go when they do, or when there are more workers than free cores.
That took 3.42 / 8.9 to 3.24 / 7.5, and 3.13 / 8.5 to 2.94 / 6.9. **This mends the instrument, and is no gain of the server.**

To time `d253b174` on equal terms, start its cluster with its own `tidemark up`, and run the newer `tidemark bench --endpoints DIR/endpoints.json`. The workers then find its free cores too.
`d723344f` leaves none free, but starting it under `taskset -c 4-30` should have the same effect.

### A lone INSERT

At a site of one node, by `pgbench -M prepared` for 2 s. These are means in µs, always taken in this order, **on a host that stole 5 to 15 cores under load.** So they show the direction, and not that the target is met.

| on the core thread | on the client's thread | PostgreSQL 15 | ratio before | ratio after |
| --- | --- | --- | --- | --- |
| 1,070; 1,168; 1,051 | 603; 973; 893 | 427; 921; 637 | 2.5; 1.3; 1.6 | 1.4; 1.1; 1.4 |

While clients overlap it is not done: on dense that gave 3.58 / 11.0 against 3.42 / 9.5, for 5% more CPU.

## Tried, and not kept

| change | without | with | |
| --- | --- | --- | --- |
| A slice of 0.7 ms for the urgent threads, so that they displace a compaction at once (`9a6364c0`) | 9.0, 8.1, 8.4, 8.4 | 7.6, 7.1, 8.9, 8.5 | The first two also gave it to the generator's workers and had wider shares. It needs unsafe code. |
| The store's threads keep off the free cores (`5c2e5517`) | 7.5, 6.9 | 7.6, 7.0 | |
| All other threads keep to their site's share | 8.0 | 12.9 | |
| All other threads share one core | 11.6 | 721 | They need more than one. |
| The store's threads at niceness 10, or `SCHED_IDLE`, with all nodes in one scheduling group | 9.2 | 8.7, 9.1 | |
| Shares at least five cores wide, or none | 7.0 | 8.4, 10.6 | And a tenth more CPU. |
| One core for each node, balanced by measured load, with a busy node's client thread apart | 8.3 | 10.3 | A tenth less CPU, as [before](where-the-cpu-goes.md). We found no form of it that spares the tail. |
| `SCHED_BATCH` for the client threads | 9.4, 9.5, 8.1 | 9.4, 10.5, 7.5 | |
| Entries 1 ms apart | 3.13 / 8.2; 3.42 / 9.5 | 2.93 / 11.1; 2.91 / 8.7 | A fifth more entries for the disk, which is the tail. Worth trying where each node has its own. |
| Seal after 2 ms although an entry is in flight | 3.13 / 8.2 | 3.11 / 8.0 | It then waits for the log's thread instead. |
| Send to the third member after 1.2 ms, and not 2 | 3.13 / 8.2 | 3.13 / 9.6 | Here it has the same disk. |
| Apply a commit before running anything more | 3.20 / 7.3 | 3.04 / 7.1 | Quicker syncs in those rounds explain most of that, and it costs a poll. |
| Timers with 1 µs of slack, and not 50 | 3.24 / 8.7 | 3.25 / 8.3 | |
| The core thread applies batches of up to 5,400 versions itself | 3.24 / 8.7 | 3.33 / 9.3 | |
| Smaller bursts at the disk: RocksDB syncs each 64 KiB at up to 30 MiB/s, and segments are filled in paced steps of 32 KiB | 6.2 to 8.5 | 7.2 to 8.9 | Two different loads. A sync's p99 was no better, since the disk was then busy three quarters of the time. |

Single figures are p99s. Most rows were taken before the generator was mended, so its stalls may hide a gain of half a millisecond.

**Wrong guesses.** We expected the tail at the sites whose shares had been rounded down, and then in threads that wake beside a compaction. The first is a small part, and cures for the second gained nothing.
The last look had cleared the disk, but then a p99 of 15 from waiting for cores had hidden it.

## What stands between each target and its limit

| | target | here | limit | what is left |
| --- | --- | --- | --- | --- |
| booking p99 | 5 | 6.2 to 7.2 | 2.4 to 3.1 | **The disk.** A sync's p99 is 2 to 3 ms, and the skeleton's is 1.0 at the same rate of syncs. A booking meets it about twice. The skeleton has no store, while our nodes write 160 MB/s to the one queue, and each sync wakes its thread three times on busy cores. The next step is fewer bytes: the change feed is written and compacted at every node of every holder. |
| its median | 2.5 | 2.8 to 3.2 | 1.3; 1.7 with entries 2 ms apart | Of 3.1 ms, the wait for the seal is 0.85 and the sync 0.72. The other 1.5 are ten stages of hand-overs and cold code, none over 0.25. Entries 1 ms apart would take off 0.2 to 0.5, and we did not risk the p99 for it. |
| its p99.9 | 10 | 8 and 11 | | The same as the p99. These runs are too short to say whether it is met. |
| a p99 under 25 ms | at 75,000 a second | not at 50,000 | about 350,000 | [CPU](what-is-left-of-the-cpu.md#the-most-that-dense-can-do), and not waits. The machine is then full, nodes leave their shares, and a busy leader never rested. |
| writes at one site | 50,000 a second | about 30,000 before chains | over 100,000 | The leader's one thread. |
| a lone INSERT | 1.5 times PostgreSQL's | 1.1 to 1.4, on a slow host | one sync | The hand-overs to the log's thread and back. They are what lets a node with a hung disk still speak. |

**Not measured on a calm host:** these changes at 50,000 a second, with stepwise bookings, on the other graphs, or in a failover, and their effect on replans. The quotes' p99 stayed between 41 and 50 ms with and without the first three.
