# What a transaction costs, and where the tail came from

**The problem.** On dense.toml at 25,000 transactions a second, the servers took about 850 µs for each, which nearly filled the one machine
that runs all 42. A booking's p99 was 25 to 80 ms, against a target of 15. The largest part was the store, and has [its own page](write-back-cache.md). This page has the rest.
Times are in ms. Unless stated, each figure is one 15 s run on the quiet 32-core machine, where the same code gives 610 to 660 µs from one run to the next.

**The profile is flat, because every cache is cold.** After the store, nothing that we control has over 4%. A quote takes about 100 µs of a
client thread at this rate. Each node wakes some thousands of times a second, does one or two things, and finds its code and data gone. That is why the cost of a
transaction falls from 540 µs to 230 when the rate is four times as high, and why we no longer expect 300 at peak on one machine.

**Half of what is left is the cost of log entries.** With entries 6 ms apart and not 4, dense took 542 µs and not 654. So an entry costs its three nodes
about 2 ms together: three syncs, six messages and some twenty wake-ups. [An earlier trial](lanes-measured.md) had put that saving at 1%.

| entries apart | CPU, µs | booking p50 | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| **4** | 654, 662, 614 | 5.1, 5.0, 4.8 | 10.9, 10.2, 8.9 | 21, 21, 13 |
| 5 | 591 | 5.6 | 10.7 | 14 |
| 6 | 542 | 6.3 | 12.2 | 15 |

The p99 is the number that matters, so 4 stays. But a machine whose clients already wait 2 ms for a thread counts as *crowded*
(`server/src/load.rs`), and its leaders then space their entries by 12. Offered 100,000 a second, the cluster did 95,000 without that, with a p99 of 6,700 that kept growing.
With it, and with the help for busy leaders below, it did all 100,000, with a p99 of 1,100. Long reads can also keep a client thread that busy while cores are free. Writes then wait 4 ms longer for nothing.

## Kept

| change | evidence |
| --- | --- |
| With a late lane, a poll does an eighth of the work, and new transactions take turns with a tide's batch. | Not measured alone. The same idea [gave 20 and 27 against 25 to 30](lanes-measured.md#the-leaders-thread) before, and the tail is now small enough for a 10 ms batch to be all of it. |
| A leader whose thread is awake 70% of the time has other threads prefetch its transactions' rows and apply its batches. | With CNSHA at four times its load, the p99 was 67 without, and 20 with, for 4% more CPU. Doing both always, at every site, gave 18 for 18% more. |
| Decoded keys and values are slices of the entry or the message, and a small value is encoded once, where it had been measured first. | In profiles, encoding and copying fell by about 35 µs. |
| The leader notes late writes by fragment, and no writes at all while no transaction waits (`run/changed.rs`). | 11 µs in the profile, and now under 2. |
| A flush looks only at the links that have something queued, and a leader's own sync does not wake it before a follower has answered. | About 5 µs for the first. The second was not measured alone. |
| The core thread applies small batches itself. | 654 µs against 677. |

On a slow or busy host, dense's leaders reach that 70% at peak. Prefetching then takes about 35 µs a transaction, and we do not know whether it repays that there.

## Tried, and not kept

| guess | result |
| --- | --- |
| Requests should gather at their node until just before the next entry, and go to the leader together (`de6b039`). | No CPU saved: 662 µs against 658. Some missed their entry, so the p99 was 10.2 against 9.1; with only 1 ms to spare, 9.9 against 8.9. It is now done only on a crowded machine, where there are 4 ms to spare; we did not measure it alone there. |
| A ping should wait for a mark's packet, or go early with one (`de6b039`). | It should have saved about 1%, too little to see. A simulator script showed that it made proofs of contact older, so that bookings beside a slow port waited longer. |
| Client threads should have a higher priority. | p99 11.4 against 10.9. |
| Huge pages for the heap (`MALLOC_CONF=thp:always`). | 604 µs against 654, and a p99 of 9.8 against 10.9, which is within the spread. Two runs on other machines showed no gain in CPU. A fault on a huge page can stall for compaction, so it is left to the operator. |
| Pinning each node to two cores. | On four 8-core machines, CPU moved by +7% to −11%, and the p99 was better on three and worse on one. |
| Link-time optimisation of the whole program, in one unit. | 589 and 596 µs against 662 and 614, and 226 against 232 at 100,000 a second. The build takes nearly four minutes longer. |

## Not reached

- **100,000 a second with a p99 under 100.** The machine is full: the servers take 23 cores, and the driver and the kernel most of the rest. It needs about a sixth less of everything.
  At `8edc7fa`, which also sheds load sooner, only 75,500 were done, at 278 µs each. We did not trace that. Shedding may keep the queues too short for large batches.
- **50,000 writes a second at one site,** which leaves 20 µs for each on the leader's thread. In a profile of one saturated site, on the slower machine, that thread spent about 55 µs on a write,
  of which running its SQL was 23. So even running transactions on other threads and only validating them there would not be enough. The gateway, the log entry and the site's state would have to leave that thread too.
- **A third replica that syncs lazily** would save about 7%, by our estimate. Every commit would then depend on two particular disks, so we did not try it.
