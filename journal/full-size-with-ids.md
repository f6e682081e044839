# The full size with request ids

**With an id on every write, a history among 100 ports kept all 17 promises beside faults.** A booking's p99 was 117 and 293 ms, against 94 with no ids. Blocks beside starved machines fare worse than in `d35c3701`.

## The questions

[The last run at full size](full-size-again.md) sent no request ids, although the manual tells every application to. One machine has no room for a billion records, and is full before blocks reach the peak. So only more machines can say:

1. Where does the time go with an id on every write, and what does the id cost among 100 ports?
2. Does a history that is recorded beside that load and beside faults keep every promise?
3. Is `orm` refused at 25,000 a second on 14 separate machines, where CPU is not short, and was `d35c3701`?

The smallest cluster that holds the load is the one used before: a machine for each port, 370 cores in all, and one more machine to record.

## The table

The plain build of `232d7e34`, with a billion records, 100,000 terminals, TLS, `"carry"` and an id on every write. Its receipts had digests of 4 bytes, and now have 8.
[The method and the limits](where-the-time-goes.md#how-it-was-measured) are as before. The skeleton ran afterwards on the same machines, at each port's rate. The window was 40 s after 20.

| phase | took | the limit | half; 90%; all had finished | computing | sending | disk: working; waiting | waking threads, and other kernel work | stolen | idle, and what for | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start | 3.0 s, unaided | 0.35 s | 2.6; 2.8; 3.0 s | 15% | 8% | 3%; 2% | 9% | 7% | 57%: elections, and the other ports | The last two had 43 and 51% stolen. |
| Schema | 1.8 s | 0.5 s | 1.5; 1.7; 1.8 s | 6% | 3% | 1%; 3% | 4% | 7% | 78%: every port's answer | The port that made it, and one with 59% stolen. |
| Load | 165 s | 1.8 s | 64; 90; 165 s | **52%** | 3% | 3%; 1% | 6% | 5% | 32%: finished, or a large machine with few loaders | One hub had 47% stolen. The next ended after 116 s. |
| Steady run: **a booking** | **5.4 ms typical; 293 for the slowest 1%** | **1.25 ms**, and 4.0 for the slowest 1%: the skeleton on the median machine | Ports' medians: 4.8; 9.8; 177 ms. Their p99: 16; 70; never | 20% | 6% | 3%; 4% | 6% | 8% | **54%.** With ids all writes begin alike, so the samples of their waits cannot tell a booking from a replan. | The worst five had 27 to 46% stolen. The worst refused 494 bookings, which were all that any port did. |
| The same: a quote; a replan | 0.68, 125 ms; 1,173, 2,236 ms | 350 ms for a replan | | | | | | | A quote is 90% waiting for partners' marks. | |
| The same: the nodes' CPU | about 81 cores, or 3,200 µs each | 7.1 cores, or 285 µs: the skeleton | | Core threads 36.8 cores, **compacting 21.9**, clients 11.4 | | Logs 5.0 | | | | The busiest hub used 3.3 of its 8 cores, and its leader's thread 0.61. |
| Invariant check | 22 s | 0.2 s | 11; 15; 22 s | 26% | 3% | 1%; 0% | 5% | 5% | 62%: one scan at a time at each port | The hub with 38% stolen. |

## What the id costs

Two more windows followed on the same cluster, of 30 s after 15. Each is one run. No sampled booking used a stale plan, and the invariants held after all three.

| | booking p50, p99 | at the median port of those with under 3% stolen | bookings refused | core threads | clients | compacting | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| With ids, as above | 5.4, 293 | | 0.17% | 36.8 cores | 11.4 | 21.9 | 8% |
| With none | 3.6, 94 | 2.8, 7.0 | none | 28.7 | 9.9 | 4.7 | 9% |
| With ids again | 4.2, 117 | 3.2, 8.8 | none | 33.3 | 10.2 | 13.2 | 9% |

So an id adds about a sixth to the core threads, and a seventh to the median on a calm machine. The p99 of all ports is that of three hubs whose machines were starved.
Leases from the groups' pools were also refused, with `55T02`: 2.8% in the first window, 0.3% in the second and 2.2% in the third.

**Compacting comes in waves of 25 to 40 cores,** which last a minute and came every two or three. In a wave each node of a small port computes for about 7 s, which is what rewriting its whole store would take.
By reading, a store under 224 MiB has only one level, so every fourth flush rewrites it, and upkeep flushes twice a minute. That would not depend on ids. But no wave fell in or after the one short window without them, so we cannot say.

## The history

`verify --beside` recorded for 120 s inside one window of 150 s at 25,000 a second with ids. The busiest hub's leader was killed, a port with 2% of the load lost power for 11 s, and then three small ports were cut off for 25 s.
It made 111,522 attempts on the lists and 35,860 on counters. **The judge found all 17 promises kept,** in 444,515 checks for lost writes and 91,096 for requests that take effect once. No error was planted in this record.

The invariants held afterwards. The ports with no fault refused 1,411 of about 947,000 bookings, or 0.15%, and 1,273 of those were at the starved hub.

## Blocks on 14 machines

**Beside two starved machines `orm` collapses in both builds, and worse in the new one.** `dense` ran at 25,000 a second on the 14 large machines. Those of AEJEA and LKCMB had 41 to 56% stolen in every run, and the others up to 27%.
The plain builds took turns, each time on a new cluster, for 14 s after 6. The last pair ran for 45 s, with a history recorded beside it.

| | bookings refused or unfinished | their median, ms | retries a second | copies' age, p50 |
| --- | --- | --- | --- | --- |
| `d35c3701` | 27, 39, 31% | 1,341, 1,696, 1,406 | 2,200, 1,700, 2,100 | 446 in the first |
| `232d7e34` | **42, 39, 48, 52%** | 3,062, 2,765, 9,380, never | 2,800, 3,000, 2,900, 3,100 | 588 and 641 in the first two |

Our time limit cut off one more run of the old build before its report, and the check of the invariants after its first. They held in the other six.
Neither history had an anomaly, in 6,407 and 5,598 attempts. They had no faults, so the promise about unreachable sites was not tested.

[On one quiet machine](speed-against-the-release.md) the new build is the better one, also with two ports stopped a fifth of the time. So the two differ in how they collapse.

**Why it stays collapsed.** A block does without its window once a partner's marks are 500 ms late, or after it has waited 1.5 s for one. It then loses, and its retry makes the clocks stand, which keeps the marks late.
In the last pair, 62,000 blocks waited for a window in the new build, and 169,000 in the old. We tried some cures on the same machines, with 3 million records, for 10 s after 6. All but the last row are builds without link-time optimisation.

| | bookings refused or unfinished | mean time of the others, ms | retries |
| --- | --- | --- | --- |
| As it stands | 55, 37% | 2,229, 2,122 | 26,134, 29,680 |
| `f7831023`, from before the work on hot rows and the door | 41% | 1,931 | 25,719 |
| Blocks wait for a window until the marks are 2 s late | 48% | 1,688 | 11,498 |
| That, and the clock waits 10 ms for blocks, not 50 | 45% | 1,449 | 8,949 |
| The first, and the leader refuses a crowd that has waited for 1.3 s (`f82b60fb`) | 54, 45% | 1,018, 961 | 2,888, 3,041 |
| The first, and a block whose window is refused or times out gets `53T01` | **25, 42, 34%** | **758, 944, 832** | 2,144, 2,594, 2,360 |
| `d35c3701` | 23% | 986 | 12,445 |

One more run of the first row was cut off. The retries can be ended, which halves the others' waits, but as many are refused unless the last cure is used. That one also refuses a lone block beside a slow or lost partner, which commits today. So **none of these was kept,** and [the cure came later](blocks-beside-a-starved-port.md).
We had blamed the longer wait of the clock, and the fourth row speaks against that. The second suggests that the loss came with the earlier fixes to locks and leases, but it is one run, of another kind of build than the last.

## What stands in the way

| where | the measurement | what to do |
| --- | --- | --- |
| Blocks beside a starved machine | 39 to 52% refused, against 27 to 39% in `d35c3701` | Time plain builds between the two. Then refuse a block whose window has timed out, but only in a crowd, and at its own node. |
| Compacting | Waves of 25 to 40 cores, against 29 to 37 for all the core threads | Give a small store a second level, or flush it less often. Measure for ten minutes, with ids and without. |
| The tail | Ports with over a quarter stolen had a p99 of 86 to 105 ms, and calm ones 7 to 9. | Measure on machines of our own. |
