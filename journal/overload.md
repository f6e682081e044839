# Too much work, and too many logins

**The problem.** Past its capacity a site's queue only grows, until every transaction waits out its 2 s. The excess should be
refused at once, and nothing else should be: pgbench, for one, gives up a terminal for good at its first such error.

**Two places shed.** The leader measures its own pace, and refuses when running all that waits would take over 200 ms
(`leader/overload.rs`). The client threads time a probe through their own queue, and refuse a growing share while it is late
(`front/src/shedding.rs`). A fixed count was not enough: how many may wait depends on what they cost.

| limit on waiting work | burst allowed | CNSHA at four times its load | 75,000 a second |
| --- | --- | --- | --- |
| 60 ms | 0.6 s | 18,359 refused | 108,578 refused |
| **200 ms** | **1.5 s** | none; p99 252 ms | 1,102 refused |

One run each on 32 cores; other changes came between the rows too. The first limit came from guessing 25 µs a run. It is nearer 50.

Offered 110,000 a second, the cluster did 87,000, and offered 220,000 it did 137,000 (first row's limits, one run). Goodput rises because
reads are cheap and mostly get through while writes are shed: of bookings, over a third and then three quarters were refused. At 220,000 the driver had no idle
terminals, so refusals were not "at once" as its clock saw them.

**Waiters that are no work.** The leader counted all its transactions, so a long queue for one row, or for one slow port, could have a write shed
that needed neither. Those are now left out.

**A machine that is short of CPU is not noticed.** All 42 nodes on 8 cores, offered 60,000 a second, did 32,000, a quarter of them bookings. But only
4,725 were shed in 12 s: both signals measure one thread's own queue, and here the time went into waiting for a core at every step. With all 30,000 terminals
waiting about a second each, the rest queued in the driver. Shedding by latency or by the kernel's run queue would see that, but would also fire on a slow
link or a crowd logging in, where a refusal does harm. It was not tried.

**Cold reads.** A first run spends about half its time in RocksDB seeks. When the store finds itself waiting for the disk, or the leader is strained, a
transaction is first run on another thread for nothing but its reads (`leader/warming.rs`). Its own effect was not measured apart.

## 30,000 logins at once

Our own driver computes SCRAM's salted password once, so it hid this. The yardstick starts 940 pgbench processes, each of which spends
milliseconds on every login. They took all 32 cores for some seconds, clocks fell 2.8 s behind, and 4,975 terminals met an error and left.

Fewer SCRAM iterations would be safe for a random password, but as we recall some drivers refuse under 4,096. So a node now challenges one
client at a time, for at most 4 ms each, and its core, log and apply threads ask for a higher priority where they may. The same run then
lost no terminal, with a p99 of 146 ms. The two were not tried apart.

## A node's own stall

A load at a machine load of 80 was refused with "the majority is unreachable". A node that has not been running has heard from nobody, which
says nothing of its peers. For 150 ms after a stall of its own it now neither runs writes on their strength nor refuses them.
That cause was inferred, not confirmed.

## Flushes in step

On `acyclic.toml` the p99 was 20 ms and the p99.9 was 82. Every store flushed on a 30 s timer from its start, and all 42 start together. With a
random phase: 8.3 and 11.3 ms.

## Refusing at once, and keeping the rest fast

Offered twice what it could do, a site still queued most of the excess for seconds. There were two causes.

**The limit that starts shedding was also the one that it kept to.** So every accepted write waited behind 200 ms of work. That limit is long on purpose: a crowd of closed-loop clients
limits itself, and refusing one of them ends it. Now a queue of over 30 ms and 500 transactions must last for 1.5 s without a break, and from then on the leader keeps only 6 ms of work
waiting, until it has refused nothing for 0.6 s. The client threads do likewise, with 25 ms and 5 ms.

**The client threads' probe did not see their queue.** I had blamed the shortage of cores above, but [the flight recorder](flight-recorder.md) showed tasks waiting a second while the probe said that all was well.
A thread's own queue holds 256 tasks, and the rest wait in one that all threads share. A task that a client thread spawns skips that. My first cure was to await a job on another thread, and it
failed too: on a full machine that job finished before the probe had begun to wait. The probe is now spawned from outside.

One run each, on an 8-core virtual machine, with debug assertions and 15,000 terminals. The driver had cores of its own. Times are in ms, from when a transaction was due, and begin some seconds into the overload.

| | offered a second | done | `53T01` after, p50 and p99 | accepted bookings, p50 and p99 |
| --- | --- | --- | --- | --- |
| one site on 4 cores, before | 60,000 | 31,100 | 2% were refused; the rest queued | 5,046; over 7,000 |
| one site on 5 cores, only writes, so the leader is the limit | 36,000 | 10,800 | 36; 512 | 36; 186 |
| one site on 2 cores, with the probe that failed | 36,000 | 17,000 | 3,975; 4,940 | 6,697; 9,486 |
| one site on 2 cores | 28,000 | 9,800 | 9; 235 | 18; 392 |
| 42 nodes on 6 cores, with the probe that failed | 24,000 | 15,900 | 1,223; 8,888 | 3,555; 9,822 |
| 42 nodes on 6 cores | 24,000 | 9,600 | 50; 613 | 122; 703 |

So the median refusal meets the target of 50 ms, and the p99 does not. Goodput falls where cores are the limit, because a refusal costs a third to a half as much as a quote: the request must still be read, parsed and answered.
A long queue avoids that only by leaving the excess with the clients. The 42 nodes are slow on 6 cores at any rate: at 7,000 a second, with nothing refused, their bookings took 64 and 384 ms.

**The new probe then saw too much.** On a machine that other programs kept full, it refused a quarter of the retail workload's 900 transactions a second, and the rest were no quicker. So a probe now counts as late
only if 200 transactions began while it waited, or 20 once the node is shedding. The same run then had no refusal. The table is from before that change, and before the share was made to fall more slowly.
