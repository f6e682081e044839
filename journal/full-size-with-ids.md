# The full size with request ids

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
