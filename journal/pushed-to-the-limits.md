# Pushed to the limits, on 100 machines

These runs followed [the one at full size](where-the-time-goes.md), on the same machines and the plain build of `5578debd`. Each line is one run. Times are in ms, and "never" means that over 1% were refused.
The invariants held after every series.

## More load

`world` with a billion records and 100,000 terminals, for 15 s after 8.

| offered a second | done | booking p50, p99 | bookings refused | replan p99 | core threads' cores | all machines: busy, stolen |
| --- | --- | --- | --- | --- | --- | --- |
| 50 | all | 3.5, 39 | none | 1,333 | 8.3 | 10%, 7% |
| 5,000 | all | 3.2, 52 | none | 1,434 | 17 | 15%, 12% |
| 25,000 | all | 4.5, 74 | none | 1,529 | 33 | 24%, 16% |
| 50,000 | all | 5.2, 103 | none | 1,745 | 42 | 32%, 11% |
| 75,000 | 74,042 | 6.3, never | 2.6% | never | 50 | 39%, 12% |
| 100,000 | 97,510 | 10, never | 3.8% | never | 57 | 46%, 14% |
| 150,000 | 139,823 | 14, never | 12% | never | 61 | 54%, 11% |

**It breaks between two and three times the peak, one port at a time.** Nearly all refusals were `53T01`. The first port to shed was a hub whose machine had 43% stolen. At 100,000 the busiest hub joined it, with 8,200 transactions a second and 3 of its 8 cores unused.
Its three core threads had used one core together since 50,000. In the later runs below, the leader's alone was 78% busy while that hub refused 5.6%, so it is the first thing to fill.
Nothing fed on itself: all these windows together had two elections, where [an earlier release](many-machines.md) collapsed at 25,000.

## Faults at peak

25,000 a second under `"carry"`, for 35 s, with every booking's receipt. None of 1.4 million bookings used a stale plan. No history was recorded beside them.

| fault | the other ports' bookings refused | booking p99, over all ports | at the port itself |
| --- | --- | --- | --- |
| None: before the faults; just after the last | none; 0.06% | 57; 204 | |
| The busiest hub's leader is killed | 6 of 226,000 | 90 | No write for 200 ms, and 25 bookings lost their connection. |
| A port with 2% of the load loses power for 11 s, and its unsynced writes | **0.54%**, at 24 ports, with `55T02` | never | Ready 2.3 s after its start. It refused 1,239 bookings with `55T02` while it caught up. |
| The machines of three small ports are cut off for 26 s | 0.45%, at 13 ports | 1,504 | They refused their bookings, with `55T02`. |

The aim was under 0.5%. Those shares are of the whole 35 s, so the power loss missed it by more while it lasted.

**Most refusals beside the cut came from a fourth port.** Its machine had 60 to 90% stolen, it lost its quorum, and it alone refused 641 of the 1,106. As it slowed, its packets rose from 1,300 a second to 6,000, so a starved site still makes work for itself.
Most refusals at other ports named it too. The cut cost about 4 cores of core threads.

A first try at the cut is left out. The terminals of a large port were driven from one of the three machines, so they were cut off too.

## Blocks are not only short of CPU

[We believed](windows.md#what-limits-it-now) that cores to spare would end the refusals. `dense` had 14 machines of 8 cores, 6 million records and 30,000 terminals, for 15 s after 10.

| style | offered | booking p50, p99 | refused | copies' age, p50 | machines: busy, stolen, idle |
| --- | --- | --- | --- | --- | --- |
| `function`, twice, for 20 s | 25,000 | 5.1, 58; 5.2, 69 | none | 110 | 23%, 16%, 59% |
| `careful` | 25,000 | 13, 1,745 | 0.2% | 165 | |
| `orm --counters` | 25,000 | **10.5, 227** | **none** | 126 | 33%, 25%, 41% |
| `orm` | 15,000 | 632, never | 13% | 265 | 25%, 17%, 57% |
| `orm`, twice | 25,000 | 896; 1,210, never | **25%; 33%** | 346; 453 | 31%, 14%, 55% |
| `locking` | 25,000 | 2,523, never | 38% | 679 | 36%, 28%, 35% |

With counters the belief was right, and with windows it was wrong. These machines have cores to spare, but a few of them are late by tens of milliseconds, and **windows pass that on to every port.**
In the first run of `orm` at peak, the busiest port's machine had 1% stolen and half its cores idle, and it refused 33%. Calm small ports refused 1 to 7%, with a median over 500 ms, where one quiet machine gives 200.
An eighth of the windows were missed. Of 184,000 samples of open blocks, 70% waited for the clock, 15% for a hot row, 9% for a copy, and under 0.1% computed.

Whether 14 calm machines would carry them is still open. But a design that needs every partner to be on time has no margin, so test it with one port paused for 30 ms in every 100.

## Driving from many machines

| question | options | why this one |
| --- | --- | --- |
| Who starts the drivers? | One `bench` that logs in elsewhere, or agents that take its orders; or **the same command on each machine**. | It needs no login and opens no port that runs anything. Only times and tallies cross, and a driver whose options differ is refused. |
| Whose clock judges a stale plan? | Wall clocks under NTP; or **each driver's own, compared with the first's before and after the run**. | An exchange bounds the offset from both sides, so a booking that is called stale is so. The bounds were up to 7 ms apart here, and the report says so. |
| What is merged? | Each port's quantiles; or **whole histograms**. | The median port had a p99 of 40 ms, and all bookings together 87. |

## A later build

Leaders now work in cycles while CPU is short, and the search for a lost port has changed. One machine cannot say whether those help or hurt where CPU is stolen, or whether the faults still leave the invariants whole at full size.

These ran on 100 other machines of the same sizes. **The builds had no link-time optimisation,** so compare them only with each other.

| 100 million records, 25,000 a second, 25 s, one after the other | booking p50, p99 | the median port's p99 | core threads' cores | packets between machines a second | stolen |
| --- | --- | --- | --- | --- | --- |
| `5578debd` | 3.95, 133 | 15 | 38.0 | 148,000 | 9% |
| `c81f6827` | 3.7, 126 | 12 | 35.2 | 129,000 | 10% |

So the changes do no harm here, and save 7% of the core threads. The tails differ by less than the noise.

| `c81f6827`, a billion records, every receipt, 35 s | booking p50, p99 | bookings refused at the ports with no fault |
| --- | --- | --- |
| 25,000 a second | 3.6, 425 | **0.74%**, all at one hub, whose machine had 64% stolen for 10 s. It shed them with `53T01`. |
| The busiest hub's leader is killed, and a second later a port loses power for 11 s | 3.7, never | 0.51%. The hub stopped for 200 ms, and refused 337 of its own. |
| Three small ports are cut off for 26 s | 4.1, 431 | 0.21%, all at that same starved hub |
| 100,000 a second | 11, never | 9.6% |

The invariants held afterwards, and none of 1.6 million bookings used a stale plan. The cut itself now cost the other ports no booking, and a tenth more packets where it had cost a third.
**A hub on a starved machine sheds at the ordinary peak.** No run of `5578debd` did at that rate. Their machines differed, so the new door may or may not be the cause.

A build between these and `a395f9a8` refused 38% of `orm`'s bookings at 15,000 on 14 other machines, and 57% at 25,000. [On the same machines](builds-on-the-same-machines.md) the later build is no worse.
