# The layers of a statement in a block

**The problem.** On dense at 25,000 a second, a transaction of the mix cost about 620 µs with `function` and 920 to 980 with `orm --counters`, which fills 32 cores.
[The first attempt](a-statement-in-a-block.md) saved an eighth of the difference. The aim was half, and a booking of 5 / 20 ms.

**Both are missed.** A block now takes 38% fewer instructions, and on two sites the difference to `function` fell by 28%. On dense, `orm --counters` takes 11 / 41 ms for 855 µs on a quiet host.

## The floor

`pgbench -M prepared` with the twelve statements of `orm` and eight clients, against one node on four cores of a busy virtual machine. The figures are the server's µs for a block.

| server | flat out | 300 blocks a second |
| --- | --- | --- |
| a bare `epoll` loop in C, with one `recv` and one `send` | 61 | 402 |
| PostgreSQL 15, serializable | 523 | 1,018 |
| Tidemark at `5578debd`, all threads | 716 | 1,381 |

So a round trip costs 5 µs if the thread is awake, and **33 if it must be woken**. On dense a node gets a statement every 200 to 1,000 µs, so until the machine is full most of them wake it.
Eleven more round trips for 28% of the mix are then 100 µs a transaction, which no code of ours can save.

## What a block did

Counted by callgrind on the client thread of a lone node, which there also takes the leader's turn. It needs Valgrind with `epoll_pwait2` (3.27 worked, 3.19 did not), and a copy of the program in which `rustix` does not find the vDSO.

| for one block | the plain release build | |
| --- | --- | --- |
| instructions | 956,000, of which the leader's part 340,000 | 51,000 for each round trip at the node |
| misses of a 32 KiB code cache | 58,600 | 3,400 lines for each round trip: SQL 600, the store 250, all else the layers around them |
| allocations | 480 | |
| seeks in RocksDB | 3.7, of 13,000 instructions each | a slot that is not cached, and the booking that is absent |
| runs of each statement | once at the node, and once at the leader | On 14 sites at 1,500 a second, reruns at the node were a few percent at most. They were not counted under overload. |

The time goes by those lines of code: 7 to 20 ns each, or under one instruction a cycle. `orm` had no pass to remove.

**The guess that the code is cold in the second-level cache was wrong.** A preloaded library prefetched the 4,334 hottest lines whenever `epoll_wait` returned, in every other tenth of a second.
That took 5 µs, which is the pace of hits, and a wake-up then took 79.5 µs against 80.3. What is cold must be the first level and the branch predictor, and only running less code helps those.

## Each change

These counts are of a build without LTO, in which the block began at 1,439,000 instructions, 76,400 misses of code and 31,600 of data. It ended at **897,000, 54,100 and 14,500**, with 288 allocations for 503.
Each row is the difference in the functions that the change touches. None was timed alone.

| change | instructions | misses of code |
| --- | --- | --- |
| **A statement that needs no wait makes no future.** Plain functions take the state machine's steps and write the answer (`session/execution.rs`). A prepared BEGIN or COMMIT skips its portal too. | 164,000 | 5,300, and 12,300 of data |
| **A short answer is kept as it is,** in the 16 bytes of its digest (`executor/src/verbatim.rs`). Valgrind hides the processor's SHA instructions, so this is overstated by about a third. | 122,000 | 5,100 |
| A thread remembers the encodings of prepared statements, so a COMMIT's are copied and compared whole (`executor/src/recent.rs`). | 85,000 | 600 |
| A run makes its tables for sequences only if it draws, and an answer shares its plan's columns. | 46,000 | 3,800 |
| **A row is fetched by its key with no machine** (`sql/src/run/by_key.rs`). That is five of the ten statements, here and at the leader. | 45,000 | 3,800 |
| A table keeps its counters, so no read parses the setting. | 20,000 | 600 |
| A parameter of a few digits is read directly. | 15,000 | 550 |
| A snapshot keeps its pin. | 7,000 | 570 |
| A block keeps its role's rights while the schema is the same. | none for the founder, whom `bench` uses | |

A verbatim answer has a flag of its own. With a mark inside the 16 bytes, a client could have searched for a long answer whose digest reads as a short one.

**A wrong turn.** Leaving the future of the wait unboxed was to spare a write an allocation. But every future that leads to it then had its size, and was copied for each statement: 3,500 more misses of data for a block. It is boxed again.

## Measured

Two sites of three nodes, with `5578debd` and the new build **running at the same time** on the same four cores, each at 1,200 a second, without LTO. The cells are the client threads' µs for a transaction of the mix.

| style | before | after | booking p50, ms |
| --- | --- | --- | --- |
| `function` | 256 | 245 | 2.07, 2.00 |
| `orm --counters`, in two runs | 510; 491 | 429; 388 | 4.66, 3.91; 3.98, 3.21 |
| `careful` | 477 | 395 | 3.88, 3.20 |

The second run and `careful` also have other work of the same hours. The other threads differed by under 5%, so `function` has gained nothing that shows.

`locking --counters` did have a pass too many: [it asked the leader and ran again](bugs/for_update_of_a_counter_asked_the_leader.md) at its `FOR UPDATE`.

The same sites in turn, near their limit, with `orm --counters`:

| offered | before: booking p50 / p99, µs | after |
| --- | --- | --- |
| 5,500 | 12.4 / 46, 573 | 5.9 / 24, 510 |
| 7,000, twice | 17.7 / 84, 468; 26.1 with 122 refused, 470 | 13.4 / 47, 445; 14.6 / 57, 446 |
| 8,500 | 99 with 1,100 refused, 417 | 36 with 369 refused, 386 |

**On dense at 25,000,** on 32 quiet cores, with plain release builds in turn. The new one also has the door against overload and other work of the same hours, so this is not these changes alone.

| `orm --counters` | booking p50 / p99, ms | refused | µs |
| --- | --- | --- | --- |
| `5578debd` | 565; 18.5 / 118; 137 | 4,274; none; 1,305 | |
| new | 13.8 / 60; 11.0 / 41; 10.5 / 41 | none | 891; 855; 850 |

`function` took 633 to 691 µs, against 642 to 661 before. In an earlier set of runs the host took cores away, and `function` had 4.6 / 12.9 ms for 676 µs. `orm --counters` and `careful` collapsed there, with medians of 931 and 310 ms, and 27,000 and 15,000 retries for 42,000 bookings.
That build had no door against overload, and no older one ran beside it. Two client threads for each node, or no shares of the cores, collapsed as well.

**The driver** now sends with `send` and not `writev`, and only when it has something. It took 149 µs before and 141 to 150 after, so that gain is not shown. Wake-ups are 37% of its time, and the kernel 58%.
Six workers for fifteen were tried only in a run that collapsed.

## What stands in the way

Of a client thread's 392 µs on two sites, 116 are the kernel's, and 68 of those are waking and being woken. The rest is flat, and no function of ours has more than 2%.

| not built | by the counts, of a block's misses | why not |
| --- | --- | --- |
| Commit by validating recorded reads, with no replay. | about 6% | The reads and their rules remain. A counter's row has usually changed, so its statements must be replayed anyway. |
| Skip the state machine for a usual statement. | 5 to 10% | It would be a second copy of every rule about windows, ids, locks and freshness. |
| Skip the executor's context for a fetch by key. | about 5% | |
| Send statements by id. | about 1% more than remembering their bytes | The leader would have to keep them for its followers. |
| Remember absent keys in the cache of rows. | up to 6% | |

Together they might reach half. But the collapse is a loop: a slower block more often meets a replaced plan, and its retry costs more than the first try. So beyond a point, admitting fewer blocks matters more than their cost.
