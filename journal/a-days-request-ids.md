# A port with a day's request ids

**With the default budget of 4 GiB, a port with 198 million ids booked as quickly as one with none, in one run. With 1,280 MiB it did not.** [The sizes](../docs/sizing.md) now allow memory for ids.

## The question

The busiest port of `dense` writes 2,200 times a second at peak. With an id on each write it keeps 198 million ids, or 17 GB at each of its nodes.
That had never been run. Does a booking take longer there, while the oldest expire? Our own machine has no room for three such stores, and far more memory than a node should have. Three small machines are the least that can say.

## The store alone

`crates/store/examples/id_cost.rs` loads ids of every age, and then adds more while the oldest expire. This is a tenth of the size, with a tenth of the memory, and all files in the page cache.

| 20 million ids, 56 MiB, about 745 files | a look-up: mean; p99 | the writer's CPU for an id | flushes and compactions | written; kept |
| --- | --- | --- | --- | --- |
| 64 open files, as it was | 120 to 190 µs; 290 to 500 | 123 to 193 µs | 7 to 16 µs | 270 to 820 bytes; 81 to 84 |
| all of them open | **10 to 15; 32 to 50** | 13 to 18 | 7 to 21 | 280 to 820; 81 to 85 |

**A store kept one file open for each MiB, and a random key goes to any file.** It now keeps eight, but no more than an eighth of the process's descriptors, which its clients then lack.
At full size there were 420 to 600 files against a limit of 560, so the old limit was only just reached. Twice the ids would have been far past it.

We had expected compaction to be the trouble, and meant to give ids a column family with tiers. It takes about 10 µs an id at each node, so that was not built.
Each UUID is also looked up as text, as formats before 10 kept it. Leaving that out might save 1% of a write's CPU. It stays, since a seeded or migrated site cannot tell that it has no such id.

## Three machines

Four ports had a node on each of three virtual machines with 4 cores, of whose memory 4 GiB were left free. A trial build filled one port's stores with 198 million ids and then 20 million more, and let ids expire by their positions.
That port alone was offered 4,000 transactions a second, of which 2,200 wrote. Each run began with cold caches, and measured 60 s after 30, or after 90 in the last.
These machines were poor. One follower had 7 to 41% stolen, the other was half as fast, and each hop passed through a tunnel. So compare the rows only with each other.

| ids, and budget | booking p50, p99 in ms | bookings refused | the leader's cores | its memory |
| --- | --- | --- | --- | --- |
| none, 1,280 MiB | 34, 174; 27, 257 | none; none | 1.43; 1.38 | 250 to 275 MiB |
| a day's, 1,280 MiB | 57, 442; 395, never | none; **26%** | 1.40; 1.35 | 560 to 570 MiB |
| a day's, 4,096 MiB | **17, 117** | none | 1.41 | 1,056 MiB |

Two earlier runs at 1,280 MiB had the leader on the slow machine. They refused 11 and 35%, and have no control.
The stores stayed at 17.1 to 17.8 GB through half an hour, and the invariants held in every run.

The likely cause is that the ids' filters take 250 MB, where that budget has a block cache of 280. Many look-ups then read the disk. We inferred that from the larger budget, in one run with a longer warm-up, and did not count the misses.

## What stands in the way

A new id can be told from a day's old ones with about a byte of memory for each, or with one read of the disk. The read is made on the leader's thread until such reads take a quarter of its time.
It could be made on another from the start, for that one key alone. Today the whole transaction is [run ahead](when-to-run-ahead.md) or nothing is.
