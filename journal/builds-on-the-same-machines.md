# Three builds on the same machines

**Blocks had not got worse, but calls had.** On a machine that loses half its CPU, `a395f9a8` refused bookings that earlier builds only delayed.

## The questions

[One build had refused 38% of `orm`'s bookings where an earlier one refused 13%](pushed-to-the-limits.md#a-later-build), on other machines and with other flags. Stalls on one machine did not reproduce that. So only separate machines could say:

1. Is the later build worse on the same machines?
2. Can `verify --beside` record 300 nodes across machines, before a run at full size depends on it?

The plain builds ran in turn on 14 virtual machines of 8 cores, one for each port of `dense`, with one driver. Each run had a new cluster, and 14 s after 6. Times are in ms.

## Blocks

| `orm`, three runs each | build | bookings refused | their median | copies' age, p50 | stolen: all machines; SGSIN's |
| --- | --- | --- | --- | --- | --- |
| 15,000 a second | `9dc97aed` | 13, 14, 18% | 900, 872, 1,010 | 438 to 526 | 12, 12, 13%; 9, 14, 47% |
| | `5578debd` | 6, 19, 21% | 299, 867, 965 | 177 to 447 | 7, 9, 21%; 6, 60, 61% |
| | `a395f9a8` | **12, 12, 3%** | **438, 383, 293** | 176 to 220 | 17, 16, 15%; 49, 56, 20% |
| 25,000 | `5578debd` | 32, 27, 35% | 1,114, 884, 1,309 | 333 to 520 | 13, 10, 17%; 58, 17, 54% |
| | `a395f9a8` | 29, 24, 37% | 698, 485, 1,338 | 222 to 382 | 19, 13, 15%; 55, 52, 64% |

One build's runs differ by more than the builds do. What decides a run is whether the second busiest port, SGSIN, is starved in it.
The later build passes less of that on: beside a starved SGSIN, the busiest port refused 15 to 19% where `5578debd` refused 44 to 45%.
**The wrong guess came from comparing one run on each of two sets of machines, by their mean stolen time.** The worst hub's is what counts.

At 25,000 the busiest port refused 67 to 73% in all six runs, with as little as 6% stolen and its leader's thread 70% busy. So that is a limit of the windows, and not noise.

## Calls

| `function` at 25,000 a second | SGSIN's bookings refused | stolen from its machine | booking p99, all ports |
| --- | --- | --- | --- |
| `9dc97aed` | none | 19% | 284 |
| `5578debd`, four runs | none | 16, 46, 56, 61% | 53, 134, 232, 184 |
| `a395f9a8`, four runs | **33, 4.5, 2.2%**, none | 64, 50, 53, 52% | never, 552, 182, 84 |

All were `53T01`, and no other port refused any. In the two worst runs, 32 and 45% of the samples of bookings were waiting at [the door](the-door.md), while the leader's thread was at most 43% busy.
Probably each stall ends in a clump of requests, which looks like a queue, so the limit falls. A commit is slow there too, so few places mean few commits.

One machine shows it. Two ports ran on two cores at 6,000 a second, and each node of one port was stopped for about half the time, in random spells of 15 or 30 ms. `a395f9a8` refused 5 and 10% of that port's bookings, and `5578debd` none, with a p99 of 265 and 339.

A higher least limit, 64 or 128 places in place of 16, was tried on a build whose limit shrinks only while most ticks show a queue. It gained nothing: at 4,000 a second none of the three refused any, and the p99 was 432 to 505 with 16, 451 with 64 and 814 with 128.
With no limit at all, 7% were refused. Those builds had no link-time optimisation and shared a busy machine, so they do not show that the fault is cured. [It is only lessened.](full-size-again.md#the-door-is-better-and-not-cured)

## A history among 100 ports

`world` ran on the same 14 machines at 8,000 a second, with `a395f9a8`. A hub's leader was killed, eight ports lost power for 11 s, and eight were cut off for 20 s. A fifteenth machine recorded 92,583 attempts on the lists, and 27,228 on counters.
Fifteen of the 17 promises were kept, those on lost writes and on the serial order among them.

| broken | what happened |
| --- | --- |
| `_version`, in 1 of 448,120 checks | A new row began at 3, though its position is before the first deletion from its table and owner. That deletion was in the other lane, and the highest deleted version is kept with no position. A version that is too high is safe for a compare-and-set. |
| Progress, in 270 of 3,616 | Reads were 1.5 to 2 s old at the median for half a minute. That began when the eight ports returned, but also when the freight load paused between two windows. The sites then gave up their late tables, and ages fell when both came back. So the cause is probably one lane under `verify`'s exact reads. |

Two errors were then planted in that record: an answered append was taken out of every read and feed, and one read lost its newest item. The judge reported the first as a lost write, and the second as a wrong view.
