# Where a booking waits

**The problem.** On dense at 25,000 a second a booking took 5 ms, and 9 to 17 at p99, against targets of 2.5 and 5. Sealing entries 2 ms apart and not 4
[made the p99 worse](self-clocked-entries.md#back-to-4-ms-while-clients-overlap), and nobody knew why.

**The answer: threads queue for a core while a third of the cores are idle.** A booking passes through about thirteen wake-ups, and each can land behind another thread.
[A later look](the-slowest-bookings.md) followed the leads that this one leaves, and found that the disk does matter.

## How it was found

A throw-away build stamped each booking at fourteen points, in the load generator and in all three nodes, and took its settings from shared memory. So one load tried many settings in turn,
for 0.7 to 1.2 s each and in two or three rounds, while `/proc/*/schedstat` and `/proc/stat` were read around each. That is 11,000 to 25,000 bookings for a figure. The stamps cost perhaps a twentieth more CPU.
The machine had 32 virtual cores and nothing else to do, **but its host was often short of CPU**, so each table says how many cores' worth was stolen. Five runs with about 15 stolen were useless.

| the old program, with 0.8 stolen and 13 idle | core threads | log threads | client threads | load generator |
| --- | --- | --- | --- | --- |
| running, in cores | 8.5 | 1.2 | 4.5 | 1.6 |
| ready, and waiting for a core | 2.5 | 2.0 | **6.6** | 1.5 |

That wait is not the time that an idle core takes to wake: once the nodes were kept off five cores, the generator's fell to 0.1. We did not find out why this kernel passes over idle cores.
Its command line has an option for packing work onto fewer of them, so another kernel may gain less from what follows.

**Niceness made it worse.** The core and log threads ran at −15, and the client threads at 0. Linux schedules each node as a group, and divides the group's weight among the cores by
its threads' weights. So a client thread had about a thirtieth of the usual weight against *other nodes'* threads, and more entries starved it further. That is what had sunk 2 ms.

Mean times in ms, from one run with 0.1 to 0.4 stolen. Each cell has the middle half of the bookings, and then those between the 98th and the 99.7th percentile.

| stage | 4 ms apart, as it was | 2 ms, and fewer hand-overs | and one niceness | and a share of the cores |
| --- | --- | --- | --- | --- |
| the generator starts it | 0.24 / 1.10 | 1.44 / 8.85 | 0.44 / 1.73 | 0.13 / 0.56 |
| a client thread reads and submits it | 0.23 / 1.54 | 1.09 / **15.4** | 0.24 / 0.42 | 0.22 / 0.66 |
| it reaches the leader's scheduler | 1.06 / 1.25 | 0.22 / 1.44 | 0.19 / 1.55 | 0.14 / 0.73 |
| it waits and runs | 0.45 / 0.66 | 0.38 / 2.63 | 0.28 / 4.29 | 0.26 / 1.02 |
| its entry is sealed | 1.32 / 2.43 | 1.12 / 1.40 | 0.97 / 2.42 | 0.91 / 2.12 |
| the deciding disk begins | 0.31 / 0.52 | 0.42 / 0.59 | 0.35 / 0.66 | 0.31 / 0.93 |
| its sync | 0.87 / 1.07 | 1.10 / 1.33 | 1.00 / 1.29 | 0.85 / 1.47 |
| the leader commits | 0.28 / 0.77 | 0.22 / 0.52 | 0.19 / 1.21 | 0.15 / 0.50 |
| the client's node has applied it | 0.45 / 0.70 | 0.47 / 1.06 | 0.43 / 1.00 | 0.35 / 0.85 |
| its client thread wakes | 0.25 / 1.30 | 0.67 / **7.40** | 0.21 / 0.42 | 0.22 / 0.66 |
| the generator has the answer | 0.23 / 0.85 | 1.10 / 5.92 | 0.37 / 1.11 | 0.14 / 0.42 |
| **p50 / p99** | 5.8 / 12.3 | 7.9 / 47.6 | 4.7 / 15.9 | **3.7 / 9.8** |

The last three columns also had the two changes to the leader's polls that are [not kept](#tried-and-not-kept).

## What was built

- **One niceness** for the core, log and client threads. All at 0 gave 4.7 / 15.9, and all at −15 gave 4.7 / 16.2. They have −5, so that they still go ahead of long statements, and busy client threads cannot starve the store's upkeep.
- **A thread with news takes the driver's turn itself** while the core thread sleeps (`server/src/helm.rs`). A follower's client thread forwards its request, and a log thread acknowledges or commits.
  That is two wake-ups fewer on a booking's path. By itself it took those two stages from 0.22 and 0.47 ms to 0.07 and 0.33. A leader's client thread does not, since it would run other clients' writes.
  Within a share of cores, where waking is quicker, it gains only 0.1 ms, and nothing that shows from end to end. It stays for nodes that have no share, as on a machine of their own.
- **Sites that share a large machine each keep to some of its cores** (`server/src/core_share.rs`), and leave a sixth free. **This helps only where several sites are on one machine, as in the benchmark.**
  It takes away interference that separate machines never had. A node looks every 100 ms, and leaves its share if it nearly fills it, waits three times as long as it runs,
  or has a thread that never sleeps and yet waits for a core. The last is for three busy nodes that fill a share only together.
- **Entries are 2 ms apart** while clients overlap, and 4 only when the leader's thread is busy. The simulator always had 2.

| ways to place threads, with 3 to 4.6 stolen | p50 / p99 |
| --- | --- |
| left to Linux | 11.7 / 36.7 |
| the generator on four cores, and all the nodes on the rest | 7.4 / 31.7 |
| **each site on its share, and the generator left to Linux** | **7.5 / 20.0** |
| the same, with the generator on four other cores | 7.9 / 17.9 |
| each node on one core, balanced by measured load | 6.7 / 18.8, with the least stolen. It needs someone who sees all the nodes. |
| each thread on one core, likewise | 9.1 / 22.1 |

## Each change taken out again

With all four built, on a good day: 0.1 to 0.3 stolen. Rows that should be alike differ by 0.3 ms in the median and 1 ms at p99.

| | p50 / p99 | entries a second |
| --- | --- | --- |
| **as built**, in two loads | **3.8 / 10.0; 3.6 / 10.0** | 5,400 |
| no shares | 4.4 / 23.6 | 5,100 |
| every turn on the core thread | 3.8 / 10.0 | 5,400 |
| the old niceness | 3.7 / 9.8. At 50,000 a second the slowest bookings then waited 85 ms for a client thread, and not 1. | 5,500 |
| entries 4 ms apart | 5.3 / 10.4, for about a tenth less CPU | 3,400 |
| entries 1 ms apart | 3.4 / 16.9 | 6,400 |
| without the stamps, and then the old program, for 6 s each | 4.1 / 10.8, and 5.6 / 10.9, both at 655 µs a transaction | |
| the skeleton in C | 1.2 / 2.4 | 9,000 |

**So the median fell by 1.5 ms, and on a host with CPU to spare the p99 did not move.** Without a share, on a machine as full as this, 2 ms still has a worse p99 than 4 had.
At 50,000 a second it gave 11 / 37, but 120 to 150 at p99 with settings that should hardly matter, since the busiest leader is then nearly full. The old settings had given 24 / 85 on another day.

These are single, short runs. Not measured: the rule about a thread that never sleeps, which came later; a surge or stepwise bookings within a share; the other graphs; a lone write; and a failover.
The simulator never reports a busy thread, so only a unit test covers the 4 ms that a busy leader keeps.

## What stands between this and the limit

- **The load generator's own wait for a core** is up to half of the slowest bookings' time: 5.4 of 10 ms in one row above, and under 1 in others. It seems to stray from the free cores.
- **A commit takes 1.2 ms, and a booking waits for the one before its own.** A slow sync therefore counts twice. The rest of the tail is spread over all the stages, at two or three times their usual length.
- **The machine is 55% busy,** and the skeleton's 12%. Every stage is a queue, so a p99 of 5 needs the CPU halved first.

## Tried, and not kept

Each against 7.6 / 28.2, with 1.1 to 2.1 stolen. In such runs the p99 moves by a quarter with the host alone, so the stages say more.

| change | result |
| --- | --- |
| A leader applies a commit before it runs anything more. | 7.3 / 23.9. The commit came 0.13 ms sooner, and the run 0.10 later. |
| And a poll runs a quarter as much. | 7.7 / 23.0. The busiest leader fell behind: in the tail a run waited 4.3 ms and not 1.3. |
| Seal every 2 ms, even while an entry is in flight. | 7.7 / 26.4. The wait for the seal fell by 0.6 ms, and a quarter more entries took it all back. |
| No thrifty quorum. | 5.9 / 16.5 against 4.7 / 15.9, for a quarter more syncs. |
| No least gap between entries. | 5.3 / 21.1 against 4.9 / 15.8. A commit takes about 1.7 ms, so the wait for the seal was the same. |
| No disk, but a sleep of 0.4 ms, to see what the disk costs. | 4.7 / 14.8 against 4.9 / 15.8. **So the shared disk is not the tail.** |
| `SCHED_FIFO`. | Waits for a core fell by two thirds, but syncs took three times as long. Our guess is that it starves the kernel's own workers. |

Two more looked good, and deserve longer runs:

- **No rest for the leader,** now that entries are 2 ms apart: 3.25 / 9.0 against 3.5 / 8.5 to 10, at the same CPU. Without shares it gave 4.7 against 4.9, and 4.7 against 4.6. It would also be less code.
- **`SCHED_BATCH`,** under which a woken thread does not displace the one that woke it: 3.5 / 8.9, with the generator's stalls gone from the tail. At 50,000 a second the busiest leader was awake 69% of the time, and not 82.
  But the core thread would then wait behind long statements too, so it may suit only the client threads.

**Wrong guesses.** All sites take their clocks' steps at the same moments, so we expected bursts that fill the machine. Folded by every period from 80 to 170 ms, the leaders' work and the latencies were flat.
We also suspected the generator's four workers. With twelve, its wait for cores rose from 2 to 7.
