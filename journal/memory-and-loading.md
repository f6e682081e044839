# One memory budget, and bulk loads

**The problem.** `--memory-mib` sized only the store. Beside it, clients could hold 1 GiB and 50,000 connections, and each
peer's queue 96 MiB. Now the store has 7/16, and every other limit follows from the same figure (`server/src/memory.rs`).
Peers share one allowance: a queue may grow while it is smaller than the room that is left, so a stuck peer takes half.

Peak resident memory of the largest node, on a machine that other work kept at a load of 60 to 200:

| work | budget, MiB | peak, MiB |
| --- | --- | --- |
| just started | 512 | 31 |
| loading 6 million freight rows at two sites, then 3,000 TLS terminals a node at 5,000 a second in all | 512 | 212 |
| the same terminals, without TLS, after a restart | 256 | 143 |
| 16,000 TLS terminals on one node, with little data | 1,024 | 289 |
| loading 1 GB of wide rows (2.3 GB on disk), scanning them, and sending a snapshot | 256 | 156 |
| then one COPY of 29 MB | 256 | **445** |
| then seven of those at once | 256 | **1,078** |

The last two miss. The front counts a transaction's bytes once, but it takes about ten times that on its way through the
node, and users are promised 32 MiB whatever the budget. Of the seven, one committed, two were refused for memory, and four
with `55T01`.

That snapshot, 2.3 GB over TLS and checked at its source, took 8.1 s.

## Large statements take turns

Each statement had a limit, but nothing counted them together, and a written row was counted at a thirtieth of what it takes.
Now every large run takes its memory from one room, a quarter of the budget (`core/src/run/room.rs`). Peak MiB of the leader, with
a budget of 1,024 and a nearly empty cache; two sites of three nodes on an 8-core virtual machine, one run each:

| work | before | now |
| --- | --- | --- |
| one transaction of 32 MiB | 349 | 288 |
| one of 500,000 small rows | 674 | 472 |
| one of 1,000,000, or of 2,000,000 | 1,244 and 2,241; other writes waited 3 and 10 s | `54000` |
| eight of 300,000 at once | 866; two committed | 398; all did |
| seven COPYs of 31 MB | 1,079; three committed | 722; six did |
| eight results of a million rows | 751; two were sent | 429; all were |
| eight sorts, or groupings, that reach their limit | 1,506 and 2,026 | 354 and 534 |
| eight joins of a million rows | 1,628, in 10 s | 743, in 26 s |
| sixteen open blocks of 500,000 rows | 1,912 | 548; 13 got `53200` |

Three things went wrong on the way.

- **Whoever finds the room full gives up: a livelock.** The largest run is the likeliest to find it so. Sparing the one that has
  most was no better, as equal runs kept replacing each other: eight sorts that take 2 s timed out. The eldest is now spared.
- **Taking turns made the peak higher**, 2,029 MiB for those sorts. Each of jemalloc's four arenas kept what its turn had freed.
  Giving pages back at once gave 330, and after a second, 665. One arena gave 354 and needs no more system calls. At 7,000 transactions
  a second it took 634 and 562 µs of CPU for each, against 595 and 579: no difference that two runs can show.
- Counting a program's encoded copy against the clients' share was true, but refused five of the seven COPYs. It is not counted.

Other writes still wait while a large one is stored: up to 1.1 s in these runs, and 2.1 s in the worst that we saw since.

## A load that resumes exactly

A saved offset cannot be exact: batches finish out of order, and one whose answer was lost may have committed.
`ON CONFLICT DO NOTHING` is not open to COPY, and would hide real duplicates. So each batch has a request id. An id made from
the contents alone would make a second load of the same file, after a `DROP TABLE`, do nothing and report success. So it
also has a random name for the load, kept in the progress file. The file lists finished batches too, as ids last only a day.

`tidemark load` of 14 million `slots` rows into 42 nodes with TLS, one run each, at a load of about 80:

| connections to a site | rows a second |
| --- | --- |
| 2 (the default) | 992,000, for 11.6 µs of CPU a row over all nodes and 0.13 µs in the loader |
| 4 | 486,000, into a second table and while a compiler ran |

Two runs on such a machine do not rank the choices. These rows are narrow and have no copies at other sites. Rows of 210
bytes went into one site at 118,000 a second.
