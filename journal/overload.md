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
