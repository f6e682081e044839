# A leader that works in cycles when CPU is short

**The problem.** `world` filled a machine with 32 cores at 15,000 transactions a second, for 1,830 µs each. The target is 25,000 at 800 µs, with a booking p99 under 50 ms.
**It is still missed, and so is every other target for CPU.** Two trial builds did 20,000 there, with a p99 of 400 to 500 ms, and one did 15,000 with a p99 of 49. At 25,000 both fell behind. [A later build](all-the-changes-together.md), with 2 million records, did it all.

## Where the time went

We had blamed the copied rows. But 20 ports, whose bookings have half as many holders, cost as much: 2,100 µs at 125 transactions a second for each port. Rows were about a sixth of that.
The rest was paid for each *turn*. A leader woke over 400 times a second, for 250 µs each, and a follower 160 times, for 150. Decoding one ping took about 8 µs, since all of it runs with cold caches.

A full machine did not mend that by itself. Linux soon gives a core to a thread that mostly sleeps, so the small sites went on taking a turn for each little thing while the hubs starved.

## What was built

Among many sites, a leader on a full machine works in **cycles** (`core/src/node/resting.rs`). It reads all its sockets, runs all requests, and proposes one entry. It applies and publishes that when it is committed, and then sleeps without listening.

- A cycle grows from nothing to 25 ms as the machine goes from 72% to 90% full. None is begun under 8 ms, and none lasts over 64 of the thread's usual waits for a core.
- Each heartbeat begins one, so no election comes sooner or later.
- Members that do not wait for a commit hear of it with the next entry, and the clock takes half as many steps.
- There are none while a lease, a window's pass, a long run or a run ahead is under way, since those would wait a cycle for each of their steps.

**It costs** a write up to one cycle, a replan up to seven, and a quote after a booking up to about three. With cores to spare there are no cycles.
The lead [allows for them](bugs/cycles_make_marks_late.md) where the links leave it no spare. That came after the figures below.

## Each change

Slices ran on six cores of a busy machine, without LTO, one run each. 4,700 a second there is 25,000 on 32 cores. Times are in ms.

| change | where | before | after |
| --- | --- | --- | --- |
| Cycles of 12 ms; of 25 | 20 ports at 4,700: booking p50 / p99; µs; wake-ups a second | 20 / 97; 1,183; 51,000 | 12.5 / 29; 1,040; 36,000. 21 / 42; 1,024; 26,500 |
| Cycles of about 4 ms on average | `world` at 15,000 on 32 cores: booking p50 / p99; cores of all but comparing | 20 / 139; 26.2 | 14 / 49; 23.0 |
| A leader that is only starved stays in its cycles | 40 ports, offered more than they can do: bookings a second, in two pairs of runs | 1,110; 1,333 | 1,182; 1,464 |
| A stretch of the stream is cut and encoded once for all holders (`sender/parts.rs`) | Share of a hub with 75 holders | 3.4% | 1.5% |
| A booking no longer asks of each holder whether it must wait for it | The same | 2.3% | 1.0% |
| Rounds of 17 ms, no poll for a ping or a packet that nothing waits for, and terms reviewed only after a change | 20 ports at 10 a second, side by side: leaders' cores and wake-ups | 0.74; 3,400 | 0.65; 2,500 |
| A port that carries a lost one leaves the search to it | Its probes from 2 to 4 s after the loss, in the simulator | 46 | at most 12 |
| Comparing copies goes at an eighth of its pace on a full machine | 20 ports at 6,000: cores, in runs that differ in more | 0.47 | 0.05 |

Not measured alone: half the steps in cycles; fewer samples among many sites (0.7% before); noting a holder once for each record (0.3%); fewer looks for unbuilt indexes (1.9% at rest);
an answer's looking only up to the first holder that it waits for (1.5% of a hub); and, from ten sites on, taking marks as they come (2.3% of a holder on dense).

With all but the last changes to the signal, those 20 ports did **7,000 a second for 710 µs, with a p99 of 46 ms.** That did not carry over to a hundred.

## `world` on 32 cores

6 million records and 10,000 terminals, for 8 s after 7, one run each. The second host was 5 to 10% slower, and its rows came later in the cluster's life.
Neither build has the last two changes below.

| offered | cycles by late wake-ups: done; booking p50 / p99; µs | by the machine's idle time |
| --- | --- | --- |
| 50 | | 3.3 / 7.1; 5.2 cores |
| 5,000 | all; 3.4 / 10.6; 2,740 | all; 8.6 / 30; 3,019 |
| 15,000 | all; 14 / 49; 1,663 | 13,470; 1,837 / 3,334; 1,627. The host probably withheld much. |
| 20,000 | all; 36 / 503; 1,355, while being profiled | all; 43 / 419; 1,271 |
| 25,000 | 24,525; 240 / 1,073; 1,177 | 21,692; 1,259 / 3,076; 1,244. With cycles fixed at 25 ms: 23,538; 468 / 1,388; 1,089 |

So longer cycles showed no gain over shorter ones at full size, though two hosts cannot be compared well.

## The signal was wrong three times

1. **How late the thread wakes from a sleep.** It worked on six cores. On 32 it stayed near 0.6 ms however far the hubs fell behind, and so cycles stayed at 9 ms. It also counts time that the host withholds, which no cycle wins back.
2. **The greater of the wait for a core and the machine's use.** On an idle virtual machine some leaders waited long enough to begin cycles, which only delayed their writes. Now both must call for one.
3. **A leader that is awake nine tenths of the time is busy, and so has no cycles.** On a full machine that is every hub, although it mostly waits for a core. Now it must also have run for seven tenths.

The mends of the last two have run only on slices. A container with a quota on an idle host gets no cycles.

## What did not help

| tried | what came of it |
| --- | --- |
| Generations three times as large, and write buffers twice | The store's threads fell from 0.44 to 0.36 cores of 5.4, over 38 s. That is 1.5% for a quarter of the store's memory. |
| No compression at level 0, and twelve files before records are compacted | 0.176 cores against 0.179. |

Not built: leaving a lone client's commit untold until the next heartbeat, which would make reads at another node staler; and knowing without RocksDB that a dirty version is its row's newest, for about 1% and a new way to give a wrong answer.

## Checks

A third of the simulator's seeds with five sites or more now ask for cycles, and `many_ports/cycles.rs` has scripts. `verify` ran nine faults on 20 real ports on six cores. Sixteen promises were kept.
**One was not:** with 90 links cut, two ports in North America did not reach each other. `5578debd` fails that episode in the same way. We guessed that their only detour was too long, but [it was only found too late](the-table-of-bad-lines.md#many-cut-links).

Under `"carry"`, on 30 ports with three cut off, two runs of three refused no booking elsewhere. One refused 12 of 5,200, and its messages were not kept. The loss added 9 to 17% to the wake-ups in its first seconds, against 22% in the one run before the search was changed.

## What limits it now

At 25,000 the machine's 31 cores went to:

| | cores | what is in it |
| --- | --- | --- |
| leaders | 12 | Running transactions 1.7, polls and publishing 1.0, and the rest sockets, codecs and rows. No function of ours has 3% of all. |
| client threads | 9.7 | 400 µs a transaction. Seeks in RocksDB, here and at leaders, are 1.8 cores. |
| followers | 6 | Decoding and applying, about half. |
| RocksDB and write-backs | 5 to 6.5 | It grows with the time since the load. A node has 140 MiB, so a generation ends before most versions can be dropped. |
| logs | 4 | |

The target is 20 cores, and client threads, followers and RocksDB alone take more than that. Cycles bound what turns cost, and what is left is paid for each transaction and each row.
A copied row still goes through all its stages on three nodes. Taking a packet's rows as one block, with the feed's pages cut from it, would save up to a tenth by the profile.

At rest it is the messages: 5 cores, as before within the noise. At 5,000 it is one entry for each write, and only waiting for company would change that.
Replans were not worked on, and their p99 is still about 1,200 ms. Dense was not timed.
