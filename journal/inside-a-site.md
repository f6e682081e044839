# What a booking and a copied row cost inside a site

**The problem.** On dense at 25,000 a second a booking took 3.5 ms, 10 at p99, and a transaction 620 µs. The targets are 2.5, 5 and 450. **All three are still missed.**

## The result

On a machine with 32 cores that did nothing else, `bench dense --warmup 7 --seconds 8`, in this order, twice. The host stole up to 4 core-seconds from a run. Times are in ms.

| build | booking p50 | p99 | CPU, µs |
| --- | --- | --- | --- |
| `f538d883` | 3.44; 3.71 | 8.4; 10.5 | 626; 646 |
| with all below but huge pages | 3.13; 3.45 | 7.3; 8.5 | 619; 650 |
| and huge pages | **2.89; 3.15** | **6.5; 7.5** | **587; 618** |

`world` with 2 million records at 5,000 a second, one run each: 5.2 / 26 ms and 4,057 µs; 4.2 / 29 and 3,821; 3.4 / 25 and 3,460. That is before the changes to what travels between sites. It was not run at 25,000.

All were driven by the newer `bench`, whose workers keep to the free cores, so the first row already has what that gains. The middle row also has other work of the same hours, on counters and slow lines.

## The profile

Dense at 25,000 a second, by `perf` with call stacks, on a busy machine and without LTO. Shares of all the nodes' CPU, of which 1% is about 6 µs.

| by thread | | by cause | |
| --- | --- | --- | --- |
| client | 30 | system calls and interrupts | 21, of which sending 6.5, the log's writes 3.7, epoll 2.7, futexes 1.4 |
| leaders' core | 28 | encoding and decoding | 10 |
| followers' core | 14 | RocksDB | 10, of which seeks 5.7 |
| runs ahead | 10 | B-trees | 9 |
| log | 7 | the cache of rows | 7.5 |
| the store's own | 10 | the allocator; `memmove` | 5.5; 5 |

A transaction made 3.7 wake-ups: 0.9 of client threads, 1.2 of core threads, 1.2 of log threads, and the rest of other threads. That is 0.4 syncs. A calm machine has more of each, since its entries are smaller.

**A copied row** is applied about 22 times for each transaction on dense, and by estimate 50 times on `world`. With the sites' own rows, applying takes 26% of the CPU, or about 7 µs a time:

| | share |
| --- | --- |
| adding it to the cache of rows, and its key to the generation | 5.5 |
| writing it and its feed back, flushing and compacting | 7.5 |
| decoding it, at the leader and at each follower | 2.5 |
| the feed's page | 1.7 |
| the leader's overlay | 1.3 |
| keeping it in case its writer is lost | 1.0 |
| the stream's records, views, and the hand-overs of a batch | the rest |

**The roofline.** The skeleton in C has the same messages and syncs for 113 µs. Warm, a transaction's SQL takes about 15, and 22 rows at three trips to memory each take about 7. With RocksDB as it is, 60, that makes about 200 µs.
We are at three times that, and no function of ours has 2%. The difference is that each of some fifty layers runs cold, once for each wake-up.

## Each change

| change | by itself |
| --- | --- |
| [No rest, send before applying, the core at the border, and a lone client's thread](the-slowest-bookings.md#what-was-kept-and-each-changes-gain-by-itself) | That page has each. They are most of the 0.3 ms and the 1 to 2 ms at p99 above. The leader wakes more often for it, which seems to have used up what the next rows save. |
| **Every entry is [thrifty](thrifty-quorum.md)**, and the spare member syncs after 50 to 125 ms, not 16 to 24. | By count, a lone write takes 2 syncs and 11 wake-ups, where it took 3 and 16, plus up to ten syncs a second for the site. Not timed alone: the only disk at hand took over 2 ms, and then nobody is spared. |
| The overlay's keys compare in place. | At most the overlay's 1.3%. Not timed alone. |
| A writer's last updates stay encoded in their entries (`site/tails.rs`). | At most 1%, and the frees are warm. Not timed alone. |
| [The leader dozes](a-quiet-site.md). | By estimate 1% on dense. Not timed alone. |
| Huge pages | 5% on dense, and 9% on `world` at 5,000. |

**What thrift costs.** An acknowledged write is on two disks, and not three, for up to 125 ms. That is all that was ever promised. A lone write waits for one particular follower and not the quicker of two, until that is 2 ms late.
Raft answers each heartbeat's reply by asking a member again for what it has not acknowledged, which would have woken the spare for nothing. That question is now left out while its hello shows that it has the entries.

## Huge pages

**These were [later timed by themselves, and taken out](the-build-and-its-pages.md).**

The program has 46 MB of code, a turn touches a little of it everywhere, and under a hypervisor each miss of the TLB walks two sets of tables. `0ec5f5d7` aligned the program to 2 MiB, and asked Linux to collapse its code in the file's cache. All nodes share those pages.

| option | what came of it |
| --- | --- |
| Alignment alone | It works if the file happens to be cached in whole huge pages. A copy made by `cp` usually was, and the linker's own output never. |
| Alignment and `madvise` | Chosen. **It is the workspace's one unsafe call.** We found no library that gives this advice for memory that it has not mapped. |
| A private copy of the code in anonymous huge pages | Not tried: 46 MB for each node, and no sharing of the processor's cache. |
| Huge pages for the heap as well | 1.725 against 1.716 cores on three sites, for 5 MiB more. Not kept, [as before](where-the-cpu-goes.md#what-was-tried). |

The figures above are from a trial that gave the advice by a preloaded library, to a copy of the program. **There is a doubt about them:** that run always came last of its three, and the one process that I looked at there showed no huge mapping of the file.
On the busy machine, with builds running side by side, a mapped program took 5% less than an unmapped one on 20 quiet ports, and 1.5% less under load. The call as merged maps 48 MiB there. Beside the same program with huge pages forbidden, a wake-up took a leader 226 µs against 262, and a follower 161 against 166, but the leaders woke more often and the sum was the same.

A node's resident size now counts all of its code, about 15 MiB more. It is shared, and the kernel can drop it.

## One core for a node's busy threads

`de689c61` had gained [8 to 16%](where-the-cpu-goes.md#what-was-tried) where nodes roamed over a shared machine, and wanted measuring on a node with cores of its own. I pinned the same threads by hand, and did not run that commit.
Three sites at 5,400 a second on the quiet machine, with three cores for each node, in turn:

| | CPU, µs | booking p50 | p99 |
| --- | --- | --- | --- |
| free within its three cores | 449, 507, 485 | 2.09, 2.29, 2.15 | 3.9, 5.1, 4.7 |
| client, core and log threads on one | 503, 467, 507 | 2.18, 2.17, 2.13 | 4.4, 4.4, 3.9 |

**It gains nothing, and stays out.** Its gain had been in keeping other nodes out of a core's cache. With cores of their own and two partners each, nodes are near all three targets at dense's load for a site.

## What to try next

| idea | at most | note |
| --- | --- | --- |
| One unit of code generation for each crate, or a stored order of the hot functions | 13%, which [the guided build](guided-build.md) saves | It is the only large share. The plain build takes 7 minutes already. |
| The thread that takes an append syncs it too, while a second stands by in epoll | 2%, and one hand-over of a booking's | It keeps a node with a hung disk speaking. Two threads must then share the timers. |
| One page of the feed for each strand and generation, and not each entry | 4%, and much of what the disk writes | The disk is [the p99](the-slowest-bookings.md). Readers would need the open page from memory. |
| A packet's rows as one block | 4% | It changes three formats. |
| A row's only version inside its place in the cache; `Placement::holding` as a table | 1% each | |
| Entries 1 ms apart | 0.2 to 0.5 ms of the median | It costs CPU and the p99 on a shared disk. |

Together these do not reach 450 µs. That needs fewer wake-ups, so terminals at the leader ([130 µs](a-short-path.md)) or longer gaps between entries, which the median forbids.

## All together

`f538d883` and `f783eb3f` alternately, on 32 quiet cores: `dense` at 25,000 a second, 6 s after 5. The later one also has windows, forwarding and the new SQL. The invariants held in all.

| | booking p50, ms | p99, ms | CPU, µs |
| --- | --- | --- | --- |
| `function`, before | 3.40; 3.44; 3.36 | 13.1; 8.6; 8.2 | 586; 619; 604 |
| `function`, after | 3.09; 2.99; 3.10 | 7.5; 7.7; 7.6 | 638; 607; 633 |
| `orm --counters`, after | 22; 14; 30 | 397; 58; 4,645, with 49 refused | 951; 916; 984 |

So the CPU has not fallen, and the 5% of huge pages does not show.
