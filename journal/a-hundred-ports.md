# What a hundred ports cost

**The problem.** 300 nodes on one machine took 20 cores at 50 transactions a second, against a target of 4. The booking p99 was 346 ms, against 10.
It is now 7 to 9 cores and 10 to 15 ms. **Most of the targets are still missed.** The trial that comes closest to the p99 is not merged: see [the herd](#the-herd).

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

## Before and after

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

A trial spread the sites' steps over 100 ms. **The booking p99 went from 9.6 to 4.4 ms at 50 a second, and from 27 to 10.4 at 5,000**, with the same CPU and replans no slower.
It is the commit "trial: sites step at different instants". **It is not safe:** it puts each site's clocks ahead of the time, so lags are understated by as much.
The sound form takes only the step late: see [a later entry](calls-and-echoes.md).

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
| 4 cores at 50 a second | At these prices that is about 40,000 wake-ups a second. Hellos within the sites take 18,000, the recorder and the client threads' timers 12,000, and the rounds 20,000. It needs a slower heartbeat in quiet sites, which was not tried. |
| 10 cores at 5,000 | The quiet cost is 7 of the 17. `floor` takes 2 cores for as many entries, with a p99 of 1.5 ms, so the disk is not the limit. |
| 25,000 a second | The cores are full: 100 ports did three quarters of it. `floor` alone, with 13,750 writes a second, has a p99 of 27 ms on 98 logs and 12 on 52. |
| Replans in 600 ms and the wait for holders | By calculation, up to 350 ms for a grant, two phases of 200 for a turn, a lead of 400, and 200 for the holders. Nearly every port has a partner on another continent, so its own links are the long ones. Standing fences that last would save the grant, and phases half as long would save 200 ms for twice the packets. Neither was tried. |
| 200 ms where all holders are near | It needs phases that differ by region. Not built. |

## Options that were left

| option | why not |
| --- | --- |
| A proof of contact that allows for a planned round trip over 150 ms | It would save about a third of the pings, and the manual's promise allows it. But the simulator's check is stricter, and would have to be loosened. |
| One ping a phase between sites that are not eager peers | Two pings in a row may echo the same one, which at 200 ms is nearly the 450 of a silence. By calculation it saves 0.4 cores. |
| Marks merged along the tree | Only 5% of the streams have a relay once there are two lanes. |
