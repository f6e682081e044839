# Where the CPU goes, by cause

**The problem.** On dense at 25,000 a second a transaction took 570 µs in the plain build, against a target of 370. **The target is still missed.** [A later profile of dense itself](what-is-left-of-the-cpu.md) has what remains.

## The profile

`perf` with call stacks, at `7c3033ae`, on five sites of three nodes that copy each other, with 9,000 transactions a second. That is dense's load for each site.
The machine was nearly idle otherwise. Figures are µs for each transaction of the mix, and come to 591.

| | all | kernel | the rest |
| --- | --- | --- | --- |
| client threads | 227 | about 75 | quotes' SQL and reads 67; session, codecs and tokio 85 |
| leaders' core threads | 180 | about 42 | running writes 57, of which RocksDB about 15; judging and committing 10; decoding packets 8; applying 12 |
| followers' core threads | 118 | about 50 | applying 23; decoding 14 |
| log threads | 54 | 44 | |
| write-backs and flushes | 11 | | |

So a third is the kernel: sending 59, epoll 54, writing the log 34, and waking threads 32. On dense a transaction makes 1.45 wake-ups of core threads, 1.1 to 1.3 of client threads and 1.3 of log threads.

**What a booking really does,** from the code and the profile:

| | how often |
| --- | --- |
| run | once; twice or more only at a busy leader |
| its program encoded, decoded | once each, and its answer too |
| its sailing encoded | in its site's entry; at each of those three nodes in the stream and in the feed; in each packet; in 13 holders' entries; in 39 more feeds. About 70 times. |
| its sailing decoded | at 2 followers, 13 holders' leaders and their 26 followers |
| its rows applied | 51 times, for about 1.5 µs each with the feed and the decoding |
| RocksDB | two seeks, for the slot and the absent booking. Writes are put off and sorted. |

Nothing is done needlessly often, but for [reads that wait](waiting-reads.md). **The cause is that all of it runs cold.** The same SQL takes a leader 100 µs a write here, and about 15 when it runs one after another.

## What was tried

On a quiet machine with 32 cores: `bench dense --warmup 6 --seconds 6`, in turn, twice. Its host was slower than when 570 was measured, and held up the runs with a star.

| | CPU, µs | core, client, log threads | booking p50 | p99 |
| --- | --- | --- | --- | --- |
| `7c3033ae` | 626\*, 649 | 325, 176, 50; 343, 190, 50 | 7.4, 5.6 | 32.6, 13.9 |
| fewer allocations and copies, and reads that wait | 597, 655\* | 323, 176, 48; 353, 189, 54 | 5.7, 6.2 | 20.1, 36.1 |
| those, and **each node's busy threads on one core** | **549, 551** | 287, 156, 41; 302, 162, 43 | 5.2, 5.5 | 11.4, 12.0 |

**Fewer allocations and copies.** Lists are decoded into vectors of the right size, the feed's pages are encoded in place, and a view shares the inboxes that its entry has not changed.
In the profile those came to about 10 µs on five sites, and we guessed 30 on dense. The runs cannot tell it from nothing.

**One core for each node gains 8 to 16%.** Linux wakes a thread on whichever core is idle, so a request meets cold caches at each of its hand-overs. Fixed by hand on five sites with many idle cores, it took 563 µs to 432.
The version that was built let the client, core and log threads gather on the core thread's core while they needed under 0.65 of it, and scatter within 25 ms when they needed more or waited.
It is not merged, since [a share of the cores for each site](where-a-booking-waits.md) came at the same time, and one mechanism is enough. We have not compared the two directly.
A share does nothing for a node that has its machine to itself, and this would. It is commit `de689c61`, and wants measuring on such a machine.

**Huge pages for the heap** took 563 µs to 548 on five sites, for 14 MiB more and a worse p99 in that one run. Not kept.

## What stands between this and 370

The kernel's 200 µs go by the number of wake-ups and messages, and [shorter waits](where-a-booking-waits.md) need more of those, not fewer. The guided build saves 13% more. Beyond that, by the profile:

| idea | at most, on dense | why not yet |
| --- | --- | --- |
| Carry a packet's rows as one block, which is logged as it is and serves as the feed's page. | about 50 µs | It changes three formats. |
| Terminals at the leader. | 130, [measured](a-short-path.md) | It is the client's choice. |
| A quote notes all its keys before it reads any, so that it never runs again after moving back. | about 5 | |

## Accounting for statements

`front/src/ledger.rs` and all that it calls had 3.3 of those 591 µs, which is 0.6%. At one saturated site with only writes it had about 1 of 212, or 0.5%. The allowance is 3%.

## Request ids

An id adds about 25 µs to a write in the profile of one warm node: 11 to look it up, and the rest for its digests, its record and a longer program.
On dense, one run with ids took 645 µs beside 549 and 551 without, and its p99 was 15.7 ms beside 11.4 and 12.0. That is 17% and a third more, so **the 15% is not shown.**
Its log threads also took 7% more for as many wake-ups, so the host may have been slower.
On five sites, on a crowded machine, alternating runs took 553, 438 and 560 µs without ids, and 560, 604 and 564 with them, which settles nothing.

**Bytes.** A UUID in lower case is now kept as 16 bytes, and cut out of the answer that repeats it. For 60,000 writes, the table files grew by 139 bytes an id, where they had grown by 177.
Those are files from just after a stop, and larger than the 110 that [was measured before](a-short-path.md#an-ids-bytes). What cannot shrink is the id, two digests and the position: 56 bytes.
The price is a second look-up, under the old key, which is half of those 11 µs. A node cannot know that it has no such ids, since a backup or a retired site can bring them.
By hand, an id that `7c3033ae` had stored gave its first answer after the upgrade.

## Memory

A node's peak on dense was 206 to 233 MiB, and **it came during the load,** before the first booking. Of the running nodes the median had about 170.
`18214c43` reached 232 too, in a run of 20 s, so the last speed work was not the cause. We could not reproduce 258 to 320.

Page faults by thread showed the write-back. A generation's records, which are mostly the feed's pages, go to RocksDB in one write. So up to 84 MB were in the generation, in a write that grew by doubling,
and in the write buffer, all at once. Now the records count three times over against the generation's budget, and the write is made at its final size.

| MiB | largest after the load | median at the end | largest at the end |
| --- | --- | --- | --- |
| before | 221, 206 | 177, 173 | 221, 213 |
| after | 163, 173, 166, 179 | 148, 144, 142, 143 | 218, 196, 203, 194 |

Generations then also went from three sixteenths of the store's memory to an eighth, which has not been measured on dense, for memory or for CPU.
Having jemalloc return pages at once saved 16 MiB more in a load at one site, and nothing on dense.
About 45 MiB of every figure is the program itself. In a long run the caches go on growing, up to their share of the budget.
