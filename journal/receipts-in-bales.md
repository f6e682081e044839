# Receipts in bales

**The problem.** A commit under a request id leaves [a receipt](bugs/repeat_at_heir_doubles_surviving_effect.md) beside the rows that it wrote, at every holder.
Each was a row with a random key, so on `dense` all 42 nodes cached, sorted, flushed and compacted one for nearly every write in the network.
A call with an id took 905 µs of CPU against 610, and the smallest port stored 77 bytes for each write anywhere. Nobody reads those rows while their writer lives.

## The ceiling

A trial build left receipts out. These are single runs of `dense` at 18,000 a second, on 26 cores of a busy machine.

| | CPU for a transaction |
| --- | --- |
| No id | 831 µs |
| With ids, and no receipts | 863 |
| With receipts in the streams and the logs, but in no store | 883 |
| With receipts as rows | 988 |

So storing them cost five times as much as carrying them, and the protocol could stay as it was.

## The options

| option | verdict |
| --- | --- |
| A block for each log entry, made by the writer | A port's entry has one to four writes, so the blocks must be joined at the holder anyway. Reseeds, fills and cuts would have to reason about blocks that have several positions. |
| Rows keyed by position | They compact more cheaply, but each still passes through the row cache and the write buffer. |
| A column family of their own | We reckoned 3 µs and 40 bytes for each at each node. Not built. |
| Runs sorted by id, merged in tiers | A look-up always works, with no index to build. But it takes a dozen reads of the disk, for each of the heir's own bookings and for a day. Not built. |
| An index that the heir builds through its log | It needs new events, and goes at the pace of a fill. |
| **The store gathers them as they come, and makes rows of them when its site needs that** | Chosen. A receipt is still in a copy exactly if its rows are, so the model and the argument stand. |

## The design

- `Batch::receipts` has those that the site does not look up (`core/src/baling.rs`). The store appends them to an open bale for each issuer and fragment,
  which becomes one row of that fragment at 64 KiB or at the next write-back. So it is dropped, copied in a snapshot and expired like any receipt.
- A bale is in columns (`core/src/bale.rs`). Bytes that all its receipts of one size share are said once: the role, the parts, the statement's signature, the top of the position.
  So is a column that repeats another, as when two forms of a fingerprint have the same digest for a call.
  It knows nothing of what is in a receipt, and gives back exactly what it got.
- A receipt's header has 8 bytes of each digest, where it had 16 (`executor/src/request_id/brief.rs`). It first had 4, which would have told one in a billion
  different requests under a used id that it had committed. A match of any form gives that answer, so all need 8. Those that a live site compares with its own requests keep the whole, as does a standby's.
- A reseed or a fill unpacks the bales that it passes, and steps over one that is older than it needs.
- A site that comes to look receipts up has each member's store unbale them, on a thread of its own. A change waits for that at Fill, and
  [`retire` before a lost port's removal](bugs/heir_refuses_own_requests_while_it_unbales.md). A standby never bales its port's.
- **That forecast bears only on speed.** A look-up reads the bales and then the row, and a receipt moves only from a bale to its row. It unpacks only a bale whose columns have the id.
- A backup without a port lists the ids straight from the bales. Their order is that node's own, so the tool begins the list again if it moves to another node.
- Nothing is written among old bales, so no compaction would come to them for days. The store removes each file that has only expired ones.

## What it gains

On `dense` at 25,000 a second and 32 quiet cores. Times are a booking's p50 and p99 in ms.

| | with no id | with ids |
| --- | --- | --- |
| d35c3701 | 3.0, 6.8 to 7.9; 590 to 635 µs | 6.5, 22 to 27; 905 µs |
| With bales | 2.9, 6.5; 590 µs | 4.3 to 4.9, 11 to 12; 750 to 770 µs |
| The same, in a trial whose leaders never count as busy, and so hand no runs to other threads | | 3.75, 11 to 13; 695 µs |

The short digests, and an outline that is worked out only when a receipt needs it, came with the bales and were not timed by themselves. The digests then had 4 bytes.

**Disk.** `dense` with one node a port, at 1,500 a second on six shared cores. The nodes were stopped after 40 s, and again after 190 s more, which made 158,000 writes in the network.
These are the bytes that RocksDB's files have under the keys of ids and receipts, at the two moments. One run.

| port | receipts | its own ids | growth for each write anywhere | with digests of 4 bytes | as rows |
| --- | --- | --- | --- | --- | --- |
| ZADUR | 1.23 to 6.29 MB | 0.06 to 0.31 MB | 34 bytes | 26 | 77 |
| GRPIR | 1.23 to 6.44 | 0.09 to 0.51 | 36 | 27 | |
| USNYC | 1.35 to 6.92 | 0.19 to 0.98 | 40 | | |
| CNSHA, which makes 16% of the writes | 1.74 to 8.94 | 0.52 to 2.75 | 60 | 51 | 118 |

The last two columns are from other runs. That with 4 bytes compared whole stores with and without ids, after 50 s at 16,000 a second.
The smallest ports' receipts alone grew by 32 bytes for each write. Beyond that, CNSHA has about 200 for each of its own.

## What it costs

That store took 71 s to unbale them, on a busy machine, and then had 90 bytes for each, with digests of 4 bytes. We reckon 105 with those of 8. So the heir of a port that has run at its peak for a day, with 200 million ids,
waits 12 minutes or more before the lost port is removed. That is extrapolated, and compactions will make it worse. A standby waits for nothing.

## What stands in the way

**The aim for the disk was 15 bytes, and a UUID alone has 16.** Three different digests take 24, and the position 3 or 4.
A hash of 8 bytes in place of the id would still leave 35. Backups carry ids by name, so every restored site would have to seek each new id under its hash too,
and among 200 million ids about one takeover in 500 would refuse an innocent request. To reach 15, the digests would have to share 4 bytes,
and then one in some thousands of different requests under a used id would be told that it has committed. Neither was built.

**The aim for the time was a tenth over the bare call, and the CPU is 18% over at best.** What is left is spread thin, and much of it looks like misses of the cache on threads that wake for little.
These are shares of the servers' samples with ids, from one profile at 16,000 a second.

| | share |
| --- | --- |
| Adding to bales, at 42 nodes | 1.7%, and 0.5% to place each receipt |
| Looking the id up, and its referral | 1.5% |
| Making its record and its receipts | 1.3% |
| The session's digests | 1.1% |
| Writing back and flushing | 1.3% |
| Decoding and encoding the longer programs and updates | 0.8% |
| The leaders' overlays | 0.7% |
| Seeking the id among a group's rows | 0.6% |

Two of those could be halved. Receipts could be staged in one buffer before they are sorted into bales. A holder's leader could leave them out of its overlay, but then a wrong forecast would be unsafe.

## Wrong guesses

- *The stream would have to change.* It is an eighth of the cost.
- *The wait at Fill comes before any look-up.* An heir looks ids up from the removal on, which is a change earlier. And a look-up that was refused did bear on more than speed.
- *With the receipts out of the way, the call would be as quick as a bare one.* The first profile with bales had a tenth of its samples on the threads that run transactions ahead. A leader that is a little busier tips over into that.
