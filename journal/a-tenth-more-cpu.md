# The tenth more CPU, and what is left to cut

**The problem.** On dense at 25,000 a second, `0a6e6424` took [627 to 660 µs a transaction](all-the-changes-together.md#against-the-last-release), where the release `9dc97aed` had taken 590. The target is 450.

**We could not reproduce the tenth.** One run's figure varies by as much, and half of that variation is RocksDB's background work. We found no cut of 5% either, so **the target is still missed.**

## The two builds

Plain builds of `9dc97aed` and `a395f9a8`. The cells are the servers' µs for a transaction of the mix.

| where | how | `9dc97aed` | `a395f9a8` |
| --- | --- | --- | --- |
| dense at 25,000, on 32 quiet cores | in turn, twice | 725; 698 | 631; 744 |
| four sites at 2,000, on four cores of a busy machine | at the same time | 730 | 710 |
| the same at 5,500 | in turn | 525 | 505 |
| dense at 3,000, on those four cores | in turn, twice | 1,197; 1,190 | 1,180; 1,119 |

The processor's counters do not work in that virtual machine, so instructions were not counted. Nor were allocations, packets or bytes. The run at 5,500 by `perf`, for each transaction:

| | `9dc97aed` | `a395f9a8` |
| --- | --- | --- |
| core, client and log threads, µs | 268, 163, 71 | 244, 154, 67 |
| the store's threads, µs | 17 | 32 |
| writes of a log | 0.59 | 0.57 |
| waits in `epoll` | 4.06 | 4.20 |
| system calls; context switches | 16.9; 8.0 | 17.4; 8.6 |

The counts are of the four cores, so they include the driver. Among the 90 largest functions, none belongs to triggers, forwarding, claims, slots or the door.

## Why one run says so little

Ten runs of one program on the quiet machine, with the switches below, each read by thread over 4 s. **RocksDB's threads took from 21 to 73 µs,** and from 29 to 70 in the three runs with no switch. Core, client and log threads together took 543 to 572, but for 600 in the first run.

RocksDB's log, on four sites with dense's memory and 430,000 records each, shows a cause. A store's first flushes after the load start a compaction of nearly all its rows, which takes 0.3 to 0.4 s.
Each node flushes every 30 s, at a moment of its own. So a run of seconds catches a random number of the 42, and each is 3 µs of a window of 4 s. Later a node would compact about every two minutes, which comes to 6 µs by the same sum. We did not run for that long.

**To compare builds by a few percent, leave out the store's threads, or run for minutes.**

## Each change

| change | by itself |
| --- | --- |
| **Records are compacted after 16 flushes, and not 4.** Each flush has pages of every feed, so each compaction rewrote them all. | Five nodes of 48 MiB each, side by side for a minute: compacting records took 169 ms for 673, and their files came to 32 MB for 64. That is 0.6% of that cluster's CPU, where a row has five copies. That build also had the earlier retention below, which touches only rows. |
| **Views share the choice of lanes and the list of inboxes.** Every entry copied both at every member. | Making, changing and dropping views fell from 1.21 to 0.95% of the profile, on 16 ports side by side, overloaded and without LTO. |

**On dense the two together show no gain beyond the spread.** In turn on the quiet machine, a build without them took 652 µs, and 688 when the host withheld 16 core-seconds. With them it was 646 and 624, and a booking's p99 7.7 and 7.4 ms against 8.1. RocksDB's threads had 41 to 43 µs against 35.
Those two builds differed in other work too.

The price of the first is that a reader of a feed may have to look in up to 16 small files, and that trimmed pages leave a quiet store's disk later. Neither was measured. Large files still start a compaction by their size.

## Tried, and not kept

On the quiet machine, dense at 25,000. The µs are those of core, client and log threads.

| | µs | booking p50 / p99, ms |
| --- | --- | --- |
| no switch | 600; 563; 549 | 3.24 / 7.8; 3.06 / 7.4; 3.08 / 7.6 |
| The leader rests until its next entry, as in `9dc97aed`. | 543 | 3.32 / 7.7 |
| The same, but it wakes 0.25 ms early. | 561 | 3.25 / 8.3 |
| Sites do not share the core at their border, as in `9dc97aed`. | 545 | 3.15 / 8.2 |
| Entries 3 ms apart, and not 2. | 551 | 3.79 / 8.7 |
| Huge pages for the heap. | 572; 544; 559 | 3.30 / 9.6; 2.92 / 6.8; 3.15 / 8.8 |

**Our guess was that [the end of the leader's rest](the-slowest-bookings.md) and the shared border had cost the tenth.** Each is worth a few percent at most. With `orm --counters` the same threads took 745 µs, and 727 with the rest, 723 with entries 4 ms apart and 716 with huge pages, in one run each.

**Huge pages for the heap** (`MALLOC_CONF=thp:always`) saved 5 and 7% side by side on the busy machine, in both orders, for 7 MiB a node. On the quiet one they saved 2%, which is within the spread, and nothing on `world`: 1,060 µs between 1,058 and 1,046.
The gain seems to depend on the host, and a fault on a huge page can stall. So they [stay the operator's choice](cost-of-a-transaction.md).

These ran side by side on the busy machine, once each:

| trial | without | with | |
| --- | --- | --- | --- |
| Huge pages for jemalloc's own tables too | 742 µs | 753 | And 14 MiB more. |
| jemalloc tidies its threads' caches less often | 769 µs | 768 | |
| All nodes have their code at the same address, so that they share the branch predictor's state | 847 µs | 833 | Only a measurement: the product must keep its addresses random. |
| A retention comes into force as soon as any flush has made it durable, and not only at the store's own | 2.2 s compacting rows | 1.8 | 0.5% of the CPU, for a second way to decide what may be deleted. |
| One idle iterator for each layout, so that a seek need not open another file | 5.8% in reads of RocksDB | 5.9 | |
| Filters and indexes of rows in one piece | 5.8% | 5.2 | A large file's would not fit the cache. |
| Quicker, looser LZ4 for rows | 1.8 s compacting rows | 2.0 | |

## What stands in the way

Core, client and log threads take 550 µs on dense, so the target is out of reach even if the store's threads cost nothing. This is `a395f9a8` on four sites at 5,500 a second, 487 µs in all, by the innermost function of ours on the stack:

| | µs |
| --- | --- |
| the log's synced write | 32 |
| sending to peers; to clients | 24; 15 |
| seeks in RocksDB | 19 |
| the core thread's `epoll` | 12 |
| the cache of rows: adding; reading | 9; 9 |
| all the rest, of which no function has more than 6 | 367 |

A fifth fewer wake-ups of the log, with entries 3 ms apart, gave no gain that shows, and cost 0.7 ms of the median. So fewer entries are no way to 450 either. Only [the guided build](guided-build.md) has ever cut all of that remainder at once, by 11 to 14%.

The largest single thing left is the read of a row that is not cached. On 16 ports with `world`'s memory for each node, reads of the store took 84 of 1,131 µs, and nearly all of that was seeks.
A node holds 52,000 copied rows there and reads a few thousand in a run, so we believe that most are first reads, which a longer run would not have.
If the store knew the highest position in RocksDB, a newer version in the cache would need no seek. By estimate that saves 2 to 3%. It needs a stored bound that also holds after a crash, a bulk write and a restore, and was not built.
