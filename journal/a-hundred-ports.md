# What a hundred ports cost

**The problem.** 300 nodes on one machine took 20 cores at 50 transactions a second, against a target of 4. The booking p99 was 346 ms, against 10.
On a restarted cluster and a quiet host, the p99 is now about 10 ms or less up to 5,000 a second, thanks to [staggered steps](#the-herd). **The targets for cores, for 25,000 a second and for replans are missed:** see [their limits](#the-limits-of-what-is-missed).

## Where each target stands

Each figure is one run of 3 to 12 s, with 6 million records, 30,000 terminals and 32 cores. Times are in ms. In the runs marked †, **the host was short of cores**: the machine
waited for half a core to six, on average. Those were also just after the load, so they are upper bounds. The builds are `ed398a1f` with the trial's switches, and `578ce9c6` in the rows marked ‡.

| case | target | result |
| --- | --- | --- |
| 100 ports, 50 a second: booking p99; cores | 10; 4 | 3.9 to 4.7 in the median second; **6.2** after a restart, and **7.2 to 8.7** † |
| 100 ports, 5,000 | 10; 10 | 9.7 after a restart, with shared beats on for half of the run. By the median second without them, 7.6 to 9.7, and 9.0 to **11.7** †, apart from one stall of seconds; **16 to 17** |
| 100 ports, 25,000 | 25 | **Seconds, with 14,000 to 19,000 done** † |
| 50 ports, 25,000 ‡ | 10, or twice `floor`'s 12 | **9,298, with 15,400 done** †. An older build gave 189 on a quiet host, and 2,341 on a busy one. |
| 100 ports, 5,000, `"carry"`, three small ones cut off ‡ | under 1% refused elsewhere; the same p99 | None of about 14,000 refused elsewhere; **91**, on 21.8 cores † |
| `world`, not tuned on, at 50 ‡ | 10; 4 | 5.6; **8.2** † |
| the same at 5,000 ‡ | 10; 10 | **27; 17.6** † |
| replan p99 at 5,000 | 600, and the wait for holders | **1,133**, and **1,227** on `world`. The 200 for near holders is not built. |
| dense at 50 | 5 | 4.8, with an older build |
| a quiet node's memory ‡ | 50 MiB | **51** with 100 ports and no rows, and 46 with 50 |

A quote's p99 at 5,000 is 103 to 123, and the median copy is 220 to 245 old. Its p99 is 401, where it was 370. `verify` found no anomaly on 50 ports of one node, in three runs of 110 s under faults, one of them with `"carry"`.

## What the profile showed

- **Idle nodes cost as much:** 14.6 cores, of which the core threads had 12.7. All threads together woke 205,000 times a second.
- **No function mattered.** Half was the kernel, and nothing of ours had over 3%. On 50 single nodes, the CPU fitted 95 µs a wake-up and 55 µs a message, presumably for cold caches.
  I had expected the scans of all neighbours, which were under a tenth.
- **The slow bookings were most likely sell-outs.** With 500,000 records among 100 ports, three voyages in four have one slot. 15% of bookings then waited, and the p99 was 337 ms.
  With the default 6 million records, every sampled booking was local, before any change too. I do not know how many records the run of 346 ms had.

## Each change by itself

A network of 100 ports made from trade data, on a quiet machine with 32 cores, at 50 a second. One program had a switch for each change. Each figure is one run of 8 s
on a restarted cluster. The case with all of them ran only just after its load, which costs about 2 cores more, so the base is the 7.9 of the fourth row.

| change | cores without it | also |
| --- | --- | --- |
| A quiet leader with two lanes serves other sites in rounds of 5 ms, as a busy one did | 9.3 | 108,000 wake-ups a second, against 80,000. Rounds of 10 ms gave 8.1, so nothing more. |
| From 20 sites on, the lead is whole phases, so both clocks move in one entry | 8.8 | It halves the syncs, and takes 45 ms off the lead. |
| No entry only for what has arrived, and no empty packet, between two steps | 8.6 | Without it the syncs are not halved. |
| [Idle connections are not dialed again](bugs/idle_connections_are_dialed_for_ever.md) | 7.9 | No gain was shown without TLS. It stays as a bug's fix. |
| A hub needs a write for every three holders to pay for a step | 18.4 at 5,000 a second, against about 17 | Without it the median copy is 186 ms old and not 220, and a quote's p99 is 172 ms and not 190. |
| Surveys and searches for detours slow down while a site stays lost | not measured alone | |
| The recorder does not probe a client thread that has slept | not measured alone | That thread wakes 21 times a second, and not 32. |
| Neighbours that hold nothing get one packet a phase | not measured alone | In the simulator, 21% fewer packets but 7% more writes to sockets. It may not pay. |

## Before and after those

The same machine, 6 million records and 10,000 terminals. One run each, of 8 s, so a p99 at 50 a second is about the slowest of 110 bookings. Times are in ms.
In the rows marked \*, the old program ran just after the load and the new one after a restart, which favours the new. In those marked † the host was short of cores.

| network, rate | cores | booking p50 | booking p99 | replan p99 | quote p99 |
| --- | --- | --- | --- | --- | --- |
| 100 ports, 50, after the load | 17.5 to 8.7 | 3.6 to 3.0 | 25 to 15 | 1,261 to 1,247 | 10 to 2 |
| the same, restarted | 13.5 to 6.6 | 3.4 to 2.6 | 24 to 9.6 | 1,253 to 1,251 | 7 to 4 |
| 100 ports, 5,000, after the load | 24.2 to 18.1 | 10.7 to 4.7 | 50 to 27 | 1,144 to 1,168 | **146 to 199** |
| the same, restarted | 21.3 to 16.7 | 6.7 to 3.5 | 32 to 27 | 1,216 to 1,195 | **134 to 195** |
| 100 ports, 25,000 | 28.5 | 2,865 | 5,509 | | |
| 50 ports, 25,000 \*† | 26.5 to 25.4 | 776 to 71 | 2,642 to 2,341; 189 on a quiet host | | |
| 100 ports, 5,000, `"carry"`, three small ones cut off \* | 29.0 to 21.7 | 271 to 8.1 | 720 to 45 | | 441 to 180 |
| `world`, not tuned on, 50 \* | 15.3 to 7.1 | 3.5 to 2.9 | 21 to 14 | 1,450 to 1,265 | 10 to 4 |
| `world`, 5,000 \* | 22.5 to 17.1 | 7.5 to 3.6 | 38 to 29 | 1,274 to 1,292 | **155 to 214** |
| dense, 50 \*† | 1.9 to 1.4 | 2.1 to 2.5 | 3.6 to 4.8 | 630 to 715 | 2 to 1 |
| dense, 25,000 \*† | 15.7 to 15.1 | 11.8 to 8.6 | 64 to 43 | 731 to 579 | 71 to 68 |

- With three ports cut off, all 81 refused bookings were at those three.
- **Copies are older.** At 5,000 a second their median age went from about 175 to 220 ms, and its p99 from 320 to 370.
- A restarted node has 59 MiB resident, of which 15 are its own, as before.
- `verify` found no anomaly on 50 ports of one node under ten kinds of fault, with `"refuse"` and with `"carry"`. `cut-links` makes 600 cuts there, one by one, and was run once.
- `simulate --world` runs seeds with 50 sites, at 14 s of a core each. The first 24 pass. The simulator itself is no quicker.

## The herd

All sites step at the same instant. On one machine that is 300 syncs and some thousands of messages at once, five times a second, and a booking that comes then waits for a core
or the disk. Separate machines would not share those.

| option | result |
| --- | --- |
| Put each site's clocks ahead of the time, by up to 100 ms | The p99 went from 9.6 to 4.4 ms at 50 a second, and from 27 to 10.4 at 5,000. **Not safe:** lags are understated by as much. It is the commit "trial: sites step at different instants". |
| Keep each site's clocks behind the time | Safe, but copies are older by as much, and a transaction that must run at the present waits for it. Not built. |
| **Take only the step late** (`core/src/stagger.rs`) | The stops are the same ticks for all. The late clock goes to the real time when it steps, and the lead is shorter by the stagger, so both clocks still move in one entry. |

With the last, on a restarted cluster with 10,000 terminals, in one run each of 8 s. Each p99 is that of the median second.

| | booking p99 at 50 a second | cores | at 5,000 | cores |
| --- | --- | --- | --- | --- |
| all at once | 10.6 | 6.8 | 29.2 | 17.3 |
| staggered | **4.0** | 6.2 | **7.9** | 16.1 |

**My first version doubled the entries where all links are alike,** which a script caught. A late site's marks reached an early one after that had stepped, so it stepped again.
A site is now late only by what its longest link leaves of a phase. The table is from before that; after it, the same cases gave 3.9 to 4.7 and 7.6 to 9.7 ms with 30,000 terminals.
A network in which every site has a link as long as the longest gets no stagger. It would need a lead that is a phase longer.

## Costs that followed nodes and edges

I had dismissed the scans of all neighbours, as under a tenth of the profile. But with cold caches they cost more than anything else that was easy to remove.
These were switched on and off in one running cluster, for 3 to 5 s each. The same setting varies by 0.1 cores at 50 a second on a quiet host, and by 0.7 at 5,000.

| change | gain by itself, in cores |
| --- | --- |
| A view works out its limits once. Every hello and ping did, and each time searched the schema for all 100 sites. | 0.8 of 7.0 at 50 a second; 0.3 and 0.9 on noisy hosts |
| The late clock looks at its writers' marks only every 25 ms, unless one could hold it back | 0.6 of 6.8; 0.2 and 0.5 on noisy hosts |
| The nodes of a crowded machine share the pace of scrubbing and comparing | The threads that compare took 2.4, and now 0.2, at 5,000 a second. The work is the same, so a pass takes nine times as long. |
| The kernel probes an idle connection between many sites every 25 s, and not every second | 0.4 at 5,000 and none at 50, on restarted clusters. That is within the noise. It stays because those probes would cross the world, some 20,000 a second by calculation. |

The third explains part of why a cluster costs more just after its load: comparing begins a minute after the start. The rest is compaction.

## What full cores look like

At 14,000 a second the nodes take 26 to 28 cores, and the p99 is 90 to 270 ms. At 25,000, between 14,000 and 19,000 are done and the rest queue for seconds.
The host was short of cores in those runs. The profile at 14,000, in cores:

| | cores | the largest parts |
| --- | --- | --- |
| 100 leaders' core threads | 10.3 | the kernel 2.8, the clocks 0.45, and nothing else over 0.4 |
| 200 followers' core threads | 5.5 | the kernel 1.6, the store 0.4 |
| client threads | 4.3 | |
| log threads | 4.0 | |
| flushes, compactions and write-back | 3.1 | A row has 31 holders here, by load, and 13 on dense. |

**The excess is not refused, because most of it never reaches a node.** Each of the driver's workers waited 11 s for a core and ran for 1.9, since the nodes' threads have a higher priority.
Of a median booking's 3.4 s, 2.3 passed before it was sent. Separate machines would not share that.

The commit "trial: switches for what a hundred ports cost" has all of these:

| tried | result |
| --- | --- |
| One step a phase at any load, no hurried pings, and entries every 20 or 36 ms on a crowded machine | 15,000 to 19,000 of 25,000 were done, as without them. At 14,000, none by itself changed the cores or the p99 beyond the drift of the run. |
| 30,000 terminals and 12 workers, for 10,000 and 4 | No better. I had guessed that all terminals were busy. |
| Shedding by the client thread's wait alone, however few statements it has | Under 2% were refused, and nothing was quicker. |
| A thrifty quorum for every entry | No gain at 50 or at 5,000. |
| Followers beat when their leader's hello comes, so that wake-ups and writes are shared | **0.4 cores less** at 50 and at 5,000. Not merged: four scripts fail with it. By their messages they no longer stage their faults, but I did not establish that. |
| Rounds of 10 or 20 ms, for 5 | **0.6 or 0.8 cores less** at 50. Not merged: a proof over a long link has no time to spare, and the p99 at 5,000 was no better or worse in two noisy runs. It should go by each site's own links. |

## A wait follows its own links

A phase was as long as the longest link anywhere. It now leaves out the writers whose longest link is over one and a half times the upper quartile's. A site's lead covers
the link to each holder and that holder's own longest link, since a write there may wait for this site's mark and must then spread.

In the simulator, dense with Santos to Durban at 320 ms and 2,000 writers a second, as p50/p99:

| | lead | lease | replan at Santos | replan elsewhere, Durban included |
| --- | --- | --- | --- | --- |
| without the long link | 237 | 237/336 | | 422/534 |
| before | 411 | 417/596 | 741/989 | 681/899 |
| after | 309 | 316/422 | **813/1,144** | 571/815 |

So under half of the harm to replans is gone. On dense every port is a holder of those two, and is held by them.

**My first version was worse than none:** 785 ms for the near ports of the script. The two far sites took turns in consecutive phases, each of which lasted two, and fell ever further behind.
Turns across such a link are now spaced out.

## The limits of what is missed

| target | limit |
| --- | --- |
| 4 cores at 50 a second | A message between sites costs about 55 µs and a wake-up up to 95, and the timers that find a failure within half a second set their numbers. With shared beats and rounds of 20 ms it was 5.5 just after the load, and with 10 ms 5.2 after a restart. Even with shared beats and **all those timers doubled it was 4.7**. It needs fewer processes, or proofs of contact that do not go by pairs of sites. |
| 10 cores at 5,000 | The quiet cost is 6 of the 16. Nearly every write has an entry of its own, with three syncs, since a port has 27 a second. `floor` takes 2 cores for as many entries, with a p99 of 1.5 ms, so the disk is not the limit. |
| 25,000 a second | [The cores are full](#what-full-cores-look-like) from about 15,000. Dense's 585 µs a transaction would be 15 cores, the quiet cost 6 and the driver 1, before the extra copies and entries. `floor` alone, with 13,750 writes a second, has a p99 of 27 ms on 98 logs and 12 on 52. |
| Replans in 600 ms and the wait for holders | By calculation, two phases of 190 for a turn, a lead of 380, and up to 340 for the holders to confirm. Nearly every port has a partner on another continent, so its own links are the long ones. Standing fences that last save the grant, but took the p99 only from 1,133 to 1,080 and left the median at 800; and a holder that is cut off could not read behind them. In the simulator, phases half as long took the median from 744 to 696 and the p99 from 1,157 to 1,224, for 2.6 times the packets. |
| 200 ms where all holders are near | It needs phases that differ by region. Not built. |

## Options that were left

| option | why not |
| --- | --- |
| A proof of contact that allows for a planned round trip over 150 ms | It would save about a third of the pings, and the manual's promise allows it. But the simulator's check is stricter, and would have to be loosened. |
| One ping a phase between sites that are not eager peers | Two pings in a row may echo the same one, which at 200 ms is nearly the 450 of a silence. By calculation it saves 0.4 cores. |
| Marks merged along the tree | Only 5% of the streams have a relay once there are two lanes. |
