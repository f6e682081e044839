# What is left of the CPU and the memory

This is from [the work that was shelved](shelved-work.md), and its figures are of that build. [A later count](inside-a-site.md) goes on from here.

**The problem.** At `d253b174`, dense missed three targets: 370 µs a transaction at 25,000 a second, 200 MiB for the largest node, and a p99 under 25 ms at 75,000 a second.
**All three are still missed.** [The earlier profile](where-the-cpu-goes.md) was of five sites, so we profiled dense itself, in search of a large share. There is none.

These runs were on a virtual machine with 32 cores that did nothing else. But its host was often short of cores: they waited for it between 1 and 390 s in a run of half a minute.
So shares and bytes mean something here, and most latencies do not.

## The profile

`perf` for 3 s of the warm-up, at 25,000 a second, in a run that took 622 µs a transaction. By thread: the leaders' cores 210, clients 176, the followers' cores 97, logs 62, and the store's own 73. By the code that ran:

| | µs | |
| --- | --- | --- |
| the kernel | about 210 | Sending 66, page faults 40, the log 32, epoll 21, waking 29. This was a fresh machine's first run, and faults took about a quarter as much in later ones. |
| RocksDB, with LZ4 | 58 | About half is reads that miss the cache of rows, and half is flushes and compactions. |
| the core | about 52 | Its largest function has 2. |
| encoding and decoding | 35 | Programs, answers, entries, packets and the feed together. |
| our part of the store | 32 | Adding versions to the cache is 13. |
| `memmove`, `memcmp` and the allocator | 50 | |
| Rust's containers, iterators and drops | about 55 | |
| sessions, sockets and tokio | 30 | |
| SQL and the executor | 30 | |

## What could still be had

None of these was built. The figures are estimates from that profile, and together they come to about 100 µs of the 215 that are missing. [The guided build](guided-build.md) saves about 75.

| idea | at most, µs | why not |
| --- | --- | --- |
| A packet's rows as one block, logged and relayed undecoded. | 25 | We had guessed 50. But all 28 followers together spend only 9 on codecs, and every node must still find each row for its cache. It changes three formats. |
| Write only a hot row's newest version back to RocksDB. | 15 | The last 5 s of versions must be there after a crash. [It was rejected before](write-back-cache.md). |
| Write a generation straight into a table file. | 15 | Two column families and the bulk writes must stay at one batch, which only RocksDB's atomic flush gives us. |
| Know without RocksDB that a dirty version is its row's newest. | 10 | It only shortens the first half minute, while the caches fill. |
| Compact less. | 20 | Compactions took anything up to 51 µs from run to run. Much of it, we believe, is the load's own files. One run with other levels, below, took 27. |
| A dozen small things: the late clock's look at every writer, `Placement::holding`, the sampler. | 15 | Each is under 1%, and no run here can tell that from nothing. |

So what stands between this and 370 is still the number of wake-ups, and the cold code that each runs. At 60,000 a second the same build takes 386 to 400 µs, with about 1.5 wake-ups a transaction where it had 4.7.
Having that at 25,000 means waiting for company, which the targets for latency forbid.

The earlier small changes stay. [Fewer allocations](where-the-cpu-goes.md#what-was-tried) and [reads that wait](waiting-reads.md) each showed 8 to 10 µs on five sites, and nothing has shown that they cost anything.

## The most that dense can do

At 75,000 a second the servers took 367 µs, or 26 cores, and with the driver the machine was full: 69,700 were done. A short p99 needs cores to spare, so about 250 µs.
At 60,000, the client threads have 143 µs, the core threads 122, runs ahead 52, the store's threads 50 and the logs 16.

We had two guesses. A leader counts as busy by the time that it is awake, so on a full machine it hands work to other threads while it uses only 0.4 of a core. And the largest port has 16% of the load, but one client thread on each node like all the rest.
One run each, of 4 s at 50,000 a second, with a slow host:

| | done | CPU, µs | core, runs ahead, client threads |
| --- | --- | --- | --- |
| as it is | 46,000 | 460 | 133, 52, 168 |
| busy by processor time alone | 47,200 | 450 | 186, under 9, 170 |
| client threads by the site's load, up to 3 | 45,300 | 462 | 137, 54, 183 |
| both | 42,500 | 491 | 208, under 8, 202 |
| both, and no longer gaps between entries on a crowded machine | 43,100 | 488 | 202, under 11, 196 |

The work only moved, and more client threads woke more often. Neither was kept. A host with all its cores might tell otherwise.

## Memory

**The peak belongs to the bookings, and no longer to the load.** The largest node had 159 to 175 MiB after the load, about 200 to 216 after ten seconds of bookings, and 224 to 236 after the last check, which reads every row.
The median node ended at 150. The largest is a node of the largest port. Near its peak of 253 in a run of 20 s it had:

| | MiB |
| --- | --- |
| the program, which all 42 nodes share | 47 |
| RocksDB's blocks, of 223 allowed | 47 |
| the cache of rows, dirty ones included | 43 |
| 1,600 connections, at about 16 KiB each as measured at one site | 25 |
| records that wait for a write-back, and write buffers, which reach 30 at other moments | 8 |
| not traced: the tails of the log and the streams, and what the allocator keeps | about 85 |

One run each, of 20 s:

| | largest after the load | largest at the end | median at the end | kept |
| --- | --- | --- | --- | --- |
| before | 164 | 253 | 170 | |
| Rows that were only written leave the cache at their write-back. Replaced files' blocks leave RocksDB's. Long scans do not fill it. | 157 | 238 | 155 | the first two |
| Write buffers of half the size, a smaller first level, fewer compactions of records, and freed pages returned after 1 s and not 10. | 142 | 238 | 155 | no |

The first three took the cache of rows at the four largest nodes from between 26 and 43 MiB to between 12 and 23, and the blocks from between 40 and 51 to between 16 and 23. Yet the peak fell by only 15. It comes during a write-back,
before any row can leave, and the allocator does not return at once what is then freed. We did not tell the two changes to the blocks apart on dense.
On a smaller cluster, keeping long scans out of RocksDB's cache changed nothing (134 against 136), so that one was left out. The smaller write buffers nearly doubled the time of the store's threads there.
These figures are from before long scans kept their rows in packs, which will add to the last check's peak.

**What stands between this and 200** is that a node of dense is allowed 1,020 MiB, and its caches use what they are allowed. Smaller generations and caches would lower the peak, for more CPU and more reads of the disk.
We would rather leave that to `--memory-mib` than shrink every node for the sake of this figure.
