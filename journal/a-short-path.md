# A short path for a prepared call

**The problem.** Client threads took a third of the CPU: 220 of 640 µs a transaction on *the slice*, which is three sites of three nodes that copy each
other, each with dense's load at peak. A bare server answers a request for 41 to 55 µs at that rate, nearly all of it in the kernel.

## Where it went

A profile with call stacks, on a shared machine, in µs for each transaction of the mix. It adds up to less than 220, since busy cores are warmer.

| client thread | µs | leader's thread, running writes | µs |
| --- | --- | --- | --- |
| the kernel: epoll, send, receive, waking the core | 40 | seeks and iterators in RocksDB | 25 |
| quotes' SQL and reads, of which RocksDB 6 | 38 | the interpreter and the row cache | 24 |
| finding out that a quote only reads | 7 | comparing the plan's catalog rows | 4 |
| messages, portals and the transaction's states | 46 | decoding the program | 4 |
| tokio | 10 | | |

No line of that is one function. The same code takes a tenth of the time in a loop, so the cost is in how much code and data a request touches.

## What was built

- **RocksDB's iterators are kept** until its next write, which comes only every few seconds. A row that a run has just scanned is not read again.
- **A plan's catalog rows are compared once for each state of the catalog.** Its keys still count as read, so fences and the order are as they were.
  We did not key this on the number of the last schema change: a leader runs on changes that it has only proposed, and
  [a position once failed in that way](plans-and-schemas.md). The frontier's copy-on-write map has an identity for free.
  Nor does a plan read the whole catalog as one span, which is simpler, but would stop every waiting transaction at any fence.
- **A statement's class is kept for all of a role's connections.** A terminal makes a call a second, so what each kept for itself missed about three times in ten
  within a benchmark, and "it only reads" was never kept. That is safe only under the same search path, role and schema.
- **Bind, Execute and Sync in one piece make no portal,** and an answer that the socket takes at once needs no timer. The short path only recognizes;
  whatever is unusual goes to the usual handlers, and a test compares the two.
- **Each client thread has its own runtime.** Three threads that shared their tasks were woken 2.35 times for a transaction, and one thread 1.38 times.
  A request now makes three system calls there, and a write five.
- **`tidemark.prefer_leader`** refuses a login with `57P03`, before the password, since only then does libpq try its next host. We could not use
  `target_session_attrs=primary`: libpq decides it by `in_hot_standby`, which `read-write` needs to stay as it is.

## What each gains

On a quiet machine with 32 cores: dense at 25,000 a second, in one run of 28 s, with another change switched off every half second. The figures are µs a transaction.
The two rows with nothing off show the noise.

| switched off | client threads | core threads | so it gains |
| --- | --- | --- | --- |
| nothing, twice | 183.3, 181.4 | 381.2, 381.5 | |
| kept iterators, and rows from a scan | 188.1 | 389.8 | 14 |
| the catalog's marks | 188.1 | 385.2 | 10 |
| the kept class of a read | 187.4 | 385.0 | 9 |
| the short path, and sending without a timer | 191.5 | 384.8 | 13 |
| all four | 202.9 | 390.8 | **30, or 4% of 745** |

They do not add up: marks make classifying cheap, and the core's 4 µs in the rows that do not touch it are probably noise. We had guessed 70 to 90.
What is left on a client thread is about a third kernel, a quarter quotes' SQL, and the rest the transaction's states, the codecs and tokio, with no part over 5 µs.

**Separate runtimes save wake-ups, but no CPU that we could measure.** On the slice with three threads a node, side by side on a crowded machine, a transaction woke them 1.95 times against 3.05,
for 240 µs against 224, while the core threads differed by 4% in the same direction. At one quiet site with eight threads and only writes it was 2.26 against 2.34 times, and 108.7 µs against 108.5.
The price is that a connection whose thread waits for the disk is no longer taken over by an idle one. If that shows, go back to one runtime.

Single runs of 8 s on the quiet machine, at `0fb8007b`. The skeleton beside them took 1.32 ms, 2.96 at p99, and 147 µs.

| dense at 25,000 a second | booking p50 | p99 | CPU, µs |
| --- | --- | --- | --- |
| as it is | 4.2 | 19.6 | 748 |
| with an id on every write | 4.5 | 22.9 | 755 |
| with terminals at the leader | 3.7 | 45.8 | 616 |

So an id costs 1% of the CPU there (12% on the slice, on a crowded machine), and 17% of a p99 that itself was 26.0 in another run. **All are far from the targets of 5 ms and 370 µs,**
and the p99 is above the 9 to 12 of `d723344f`, which we did not run beside it. At the leader, each of dense's nodes has one client thread, since 42 share the machine.
That may be what its p99 shows, and we did not try two.

## Not built

| idea | why not |
| --- | --- |
| Prefetch a connection's state when it wakes. | The client threads cost no less with 400 terminals than with 6,000 (191 and 173 µs, side by side). It is the code that is cold. |
| Huge pages for the heap. | 500 µs against 496, side by side, for 17 MiB more. |
| Have the core thread write answers to the sockets. | It saves about 0.3 wake-ups, or 11 µs by our estimate, and puts 18 µs of sending on the thread that limits a site. |
| Keep a statement's reach. | It depends on the parameters. Settling it is about 5 µs on dense, of which evaluating them is a part. |
| Cheapen `pg_stat_activity`. | It is two uncontended locks a call, under 1 µs. |
| Read a missed row's neighbours too. | It would cut quotes' misses in the first minute after a start, which flatters a benchmark, and it would fill the cache with slots. |
| Pack a request id that is a UUID into 16 bytes. | See below. |

## An id's bytes

In one statement with its write, an id takes about 110 bytes on the disk: 13.3 MB for 120,000. An earlier measurement had found 77. Here parameters of
inferred types have a second digest, and the answer has the id in it. About 34 bytes are the id, 32 the digests, 8 the position, and the rest is LZ4's and RocksDB's framing.

Packing a UUID would save about 18. But ids that were stored in the old form must be found for a day, and a node cannot cheaply know that there are none,
so every write would look twice. A codec with entropy coding for the last level should save as much with no new format; we have not measured that.
