# A large transaction must not look like a dead node

The announcements that this page ends with are gone: [large updates now travel in pieces](pieces.md).

Transactions of 120,000 rows and 34 MB caused elections, `55T01` and `40003`. The test: two sites of three nodes that copy
each other, six such COPYs in a row, and small writes at both sites meanwhile. The machine's load average was 40 to 130 on
32 cores. For the measurement, each step of the core's loop was timed by the clock and by its thread's CPU.

**The cause was work on the core thread**, not the queue on the connection. One holder's leader spent 156 ms receiving,
146 ms taking the packet in, 82 ms encoding its entry and 170 ms framing it, with no heartbeat in the last three. Much of
that was copying: the receiving steps took 10, 21, 42 and 83 ms, as a buffer doubled. Three things made it worse.

- A gateway sent the whole program again after 450 ms.
- One such entry is over the backlog limit by itself, so followers dropped every later entry until it was stored, marks
  included, and the site below left this one behind.
- It also filled the holder's window, which held marks back again.

Now buffers are sized once, a repeat waits in proportion to the program, and neither limit counts its oldest item.

| core threads' CPU in steps of over 10 ms, six nodes | before | after |
| --- | --- | --- |
| receiving | 3.2 s | 1.1 s |
| framing and sending | 2.9 s | 0.9 s |
| the node's own work | 6.7 s | 4.9 s |

Before, three of four runs had an election and a refusal, and all four left a site behind. After, of five runs at the same
size, three were clean. One, at a load average of 130, had elections but no error; in one, at about 110, a small write got
`40003`. 200,000 small rows, and 61 MB of large ones, were clean at a load average of 200.

**A wrong guess.** Page faults seemed the likely cost. jemalloc's `oversize_threshold:0` and `huge_arena_pac_thp` each
saved about a fifth, and the second nothing measurable once the copies were gone, so neither was kept.

**What is left.** A transaction is still one entry, one record and one batch. Committing costs the leader's thread about a
microsecond a row in one stretch, so 300,000 rows caused an election on that machine, and 500,000 and 900,000 ended in
`40003`. The limit came down from a million rows to 400,000, so that those get `54000` instead. Other writes wait while
the batch is stored: the worst took 1 to 2.5 s. The cure for both is to carry a large update in pieces, ahead of its commit.

**Later.** Index entries count toward that limit, so four indexes broke the promise of 100,000 rows. It is now 2,000,000, and
the leader announces a large commit so that nobody replaces it: see [the independent review](independent-review.md).
Beyond 100,000 rows it must now also [fit the memory budget](memory-and-loading.md), which bounds the stall too.


## Fourteen bulk loads at once

Freight's large tables have one copy or none. To see what other schemas would meet, I made a ledger whose one large table is copied along all 51 edges,
and loaded it with the outside driver: COPYs of 100,000 rows, at every port at once, with no retries. **It failed every time**, with `55T01`. By
profile a holder's thread spends about 3 µs on each row, spread evenly over decoding, the overlay, the log entry and the feed. So one batch keeps it silent for
0.3 s, and a port with seven partners gets several at once.

- *Make a row cheaper.* No part was over a fifth, and twice as fast would only move the cliff.
- *Carry a large update in pieces.* Still the real cure, and still a change to the log, the stream and reseeding at once.
- *Let large writes wait for any silent peer.* That breaks the promise to refuse a write that starts 500 ms after a cut.
- **Let a peer say beforehand that it will be busy** (`leader/strain.rs`). A site that is already cut off has said nothing, so the promise stands except
  for a COPY, when the cut falls within seconds of a large commit. It marks COPY and not size, since a load's last batch may be small.

| on one 8-core machine | before | first version | final |
| --- | --- | --- | --- |
| 14 nodes, 2.8 to 4.3 million rows | failed 1 of 1 | loaded 3 of 3 | not run again |
| 42 nodes, 1.4 to 2.9 million rows | failed 2 of 2 | loaded 1 of 2 | loaded 4 of 4, at 2.9 million |

The first version's warning could run out while the entry was still on its way through a starved site, which then held an election. It is now renewed as the entry enters
and leaves the log, and a gateway puts off a COPY's deadline meanwhile.
