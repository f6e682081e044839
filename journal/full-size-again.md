# The full size again

**A history recorded among 100 ports at peak, beside faults, kept all 17 promises.** A booking's p99 was 37 to 61 ms against a target of 50, and its CPU 2,060 to 2,220 µs against 800.
A port that lost power cost the others 0.34% of their bookings over 35 s, but about 1% while it was down. The door still refuses calls at a stalled port more often than `5578debd` did without it.

## The questions

Since [the first run at full size](where-the-time-goes.md), leaders work in [cycles](cycles.md), the search for a lost port has changed, and nodes have [a door](the-door.md).
One 32-core machine is full at 25,000 a second among 100 ports, and has no room for a billion records. So only more machines can say:

1. Do 300 nodes still start unaided, and take their schema at the first try?
2. Where does the time go now, at 25,000 a second, at 5,000 and at 50?
3. Are under 0.5% of the other ports' bookings refused while three small ports are cut off, or while a hub's leader is killed and a port loses power?
4. Does a history that is recorded beside those faults, at peak, keep every promise?
5. Is `world`'s p99 within twice `dense`'s on the same machines?
6. Does the door still [refuse calls at a starved hub](builds-on-the-same-machines.md#calls)?

The smallest cluster that holds the load is the one used before: a machine for each port, 370 cores in all, and one more machine to record.

## The table

The plain build of `0ccc6dbd`, with a billion records, 100,000 terminals, TLS and `"carry"`. [The method and the limits](where-the-time-goes.md#how-it-was-measured) are as before, but a window was 40 s after 20, and the skeleton ran again, beside the idle nodes.
**These machines were calmer, with 9% stolen against 16, so the gains over `5578debd` (in brackets) are not all the code's.**

| phase | took | the limit | half; 90%; all had finished | computing | sending | disk: working; waiting | waking threads, and other kernel work | stolen | idle, and what for | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start | 2.9 s (2.9), unaided | 0.35 s | 2.2; 2.4; 2.9 s | 15% | 8% | 1%; 1% | 11% | 12% | 53%: elections, and the other ports | The last two had 61 and 52% stolen. |
| Schema | 1.9 s (2.4), at the first try | 0.5 s | 1.5; 1.7; 1.9 s | 5% | 3% | 1%; 1% | 4% | 8% | 80%: every port's answer | The port that made it, and one with 62% stolen. |
| Load | 107 s (166) | 1.8 s | 58; 78; 107 s | **54%** | 3% | 2%; 0% | 6% | 6% | 29%: finished, or a large machine with few loaders | A hub that wrote three times the median, with 28% stolen. |
| Steady run: **a booking** | **3.1 ms typical (4.7); 37 for the slowest 1% (87)** | **1.0 ms**, and 5.7 for the slowest 1%: the skeleton on the median machine | Ports' medians: 3.0; 5.7; 21 ms. Their p99: 12; 57; 228 ms | 12% | 5% | 2%; 2% | 5% | 9% | **67%.** A booking is 89% in its port's log, 4% computing, 4% not yet sent to the leader, and 3% in line there. | The worst five had 23 to 44% stolen. |
| The same: a quote; a replan | 0.67, 87 ms; 994, 1,305 ms (2,082) | 350 ms for a replan | | | | | | | A quote is 87% waiting for partners' marks. A replan is 70% waiting for its holders to see it, and 18% for their grants. | |
| The same: the nodes' CPU | 55 cores, or 2,220 µs each (2,450) | 6.9 cores, or 275 µs: the skeleton | | Core threads 29.4 cores, clients 11.4, compacting 3.1 | | Logs 6.4 | | | Threads also stood ready for 21 cores' worth. | The busiest hub used 3.1 of its 8 cores, and its leader's thread 0.61. |
| Invariant check | 28 s (42) | 0.2 s | 16; 23; 28 s | 20% | 2% | 1%; 0% | 4% | 6% | 69%: one scan at a time at each port | The four largest ports. |

A booking's shares are from 2,880 samples. Those not yet sent show as `Leader` `Election`, though that window had no election.

| offered a second | booking p50, p99 | refused | nodes' cores | core threads | compacting | packets between machines a second | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 25,000 | 3.1, 37 | none | 55 | 29.4 | 3.1 | 132,000 | 9% |
| 25,000 | 3.1, 61 | 3 of 281,000 | 51 | 29.1 | 1.8 | 137,000 | 10% |
| 5,000 | 2.9, 39 | none | 27 | 14.8 (17) | 4.1 | 102,000 | 7% |
| 50 | 3.3, 38 | none | 16 | 7.5 (8.3) | **6.0** | 82,000 | 4% |

The tail is still the machines'. Among equally calm ones a booking is a little quicker than it was:

| stolen from the port's machine | ports | booking median and p99 at the median port | `5578debd` |
| --- | --- | --- | --- |
| under 3% | 36 | **2.5, 6.3** | 2.6, 8.2 |
| 3 to 10% | 35 | 3.0, 14 | 3.2, 19 |
| 10 to 25% | 21 | 3.8, 36 | 4.1, 49 |
| more | 8 | 10, 80 | 10.7, 114 |

## Faults

Each window was 35 s after 12, with every booking's receipt. The invariants held afterwards, and none of 713,000 bookings used a stale plan.

| fault | the other ports' bookings refused | booking p99, all ports | at the ports themselves |
| --- | --- | --- | --- |
| None, at 25,000 | 0.03%: 67, of which 61 were at a machine with 63% stolen | 57 | |
| Three small ports are cut off for 26 s | **1 of 245,336** | 86, counting their refusals as slowest | They refused 85% of their bookings with `55T02`, and went on refusing for about 4 s after the cut. |
| The same at 50 a second | none of 477 | 79 | They had one booking, and refused it. |
| The busiest hub's leader is killed, and a second later a port with 2% of the load loses power for 11 s | **0.34%**, at 23 ports | never | The hub wrote nothing for 260 ms, and refused or lost 390 of 20,042. The port was ready 0.9 s after its start, and refused 1,288 with `55T02`. |

**The cut now costs the others next to nothing.** Core threads took 29.9 cores against 29.8, packets stayed at 139,000, and the median port's p99 was 14.5 against 13.4.

**The power loss meets the aim only as a share of the whole window.** With the hub's refusals it is 0.47%, and over the 12.5 s in which the port wrote nothing, about 1%.
Of those, nearly all were `55T02`, and seven in ten were at the three largest ports. The hottest voyage had 876 of the window's 3,034 refused bookings.
That fits [the rule](../docs/outages.md#what-it-does-not-do) that rows which a port was changing stay refused until it is back. We did not trace them row by row.

## The history

`verify --beside` recorded for 115 s inside one window at 25,000 a second, through the killed leader, the power loss, their return and the cut.
It made 111,437 attempts on the lists and 38,555 on counters. **The judge found no anomaly,** in 474,912 checks for lost writes and 3,958 for progress among others.
The invariants held afterwards, and none of a million bookings used a stale plan. The ports with no fault refused 0.19% over those 150 s.

Two errors were then planted in the record. The judge reported an answered append that was taken out of every read and feed as a lost write, and a read without its newest item as a wrong view.

[The rehearsal](builds-on-the-same-machines.md#a-history-among-100-ports) broke two promises, and neither broke here:

- Progress. With the load on throughout, two lanes were in force in all 6,194 looks at a leader. That fits our guess about one lane. It does not prove it, since the build and the faults differed too.
- A first `_version` that is too high. It is not fixed, and needs a rare race.

## Fourteen ports

`dense` ran on the 14 large machines, with a new cluster for each run, for 14 s after 6. The builds took turns.

| style, and offered a second | build | bookings refused | booking p99 | median | stolen: all machines; the worst |
| --- | --- | --- | --- | --- | --- |
| `function`, 25,000 | `0ccc6dbd` | none | 43, 37, 44 | 3.1, 3.0, 3.6 | 10 to 12%; 51, 45, 29% |
| | `5578debd` | none | 46, 32, 34 | 3.4, 3.4, 3.3 | 11 to 12%; 51, 41, 41% |
| `orm`, 25,000 | `0ccc6dbd` | **0.4, 1.3%** | 702, never | 212, 218 | 11, 10%; 28, 44% |
| | `a395f9a8` | 2.4, 2.9% | never | 240, 280 | 14, 17%; 41, 46% |
| `orm`, 15,000, 25 minutes later | `0ccc6dbd` | 7.1, 4.1% | never | 379, 284 | 15, 14%; 59, 55% |

So `world`'s p99 is at most 1.7 times `dense`'s, within the aim of two. Both builds took 730 to 770 µs for `function`.

**`orm` refused more at the lower rate,** when its worst machine was worse. And `a395f9a8` refused 2 to 3% here, where it had refused 24 to 37% on other machines.
So these runs do not show that the newer build is better, or that its growing limit on passes helps a hub beside a starved partner.

## The door is better, and not cured

No call was refused above, but the starved hub was the third largest, and the refusals had been at the second. So [the reproducer](builds-on-the-same-machines.md#calls), with spells of 30 ms, ran once for each build on each of the 14 machines, in rotating order.

| build | runs that refused bookings, with `53T01` | the stalled port's share refused: median; mean; worst |
| --- | --- | --- |
| `5578debd`, with no door | 4 of 14 | none; 9%; 63% |
| `a395f9a8` | 14 of 14 | 32%; 33%; 70% |
| `0ccc6dbd` | **9 of 14** | 3.6%; 11%; 41% |

Two cores of these machines are near their limit at that rate, so some of that is plain overload. On six machines `0ccc6dbd` refused and `5578debd` did not, and on one it was the other way round.

## What stands in the way

| where | the measurement | what to do |
| --- | --- | --- |
| CPU, at eight times the skeleton | At 50 a second the core threads take a quarter of what they do at peak, and the machines send three fifths of the packets. | Send less on edges that nobody reads. |
| Compacting | It took 0.6 to 10.5 cores in each half minute of the 15 minutes after the load, with 6 in both windows at 50 a second. We did not find out what starts it. | Read RocksDB's log through a quiet hour after a load. |
| The busiest hub's median | It was 6 ms with 3% stolen, where the second hub had 2.2. Its leader's thread was 61% busy. | See whether its cycles begin too soon. That is a guess. |
| A lost port's hottest rows | About 1% of the others' bookings while it is down | Count those refusals by row first. |
| The load | Compacting and flushing have 43% of the nodes' CPU, and running COPY 33%. | As before, write each batch as a sorted file. |
