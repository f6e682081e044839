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
  It knows nothing of what is in a receipt, and gives back exactly what it got.
- A receipt's header has 4 bytes of each digest, where it had 16 (`executor/src/request_id/brief.rs`). Those that a live site compares with its own requests keep the whole, as does a standby's.
- A reseed or a fill unpacks the bales that it passes, and steps over one that is older than it needs.
- A site that comes to look receipts up has each member's store unbale them, on a thread of its own. A change waits for that at Fill. A standby never bales its port's.
- **That forecast bears only on speed.** A look-up reads the bales and then the row, and a receipt moves only from a bale to its row. With over 64 KiB of bales it gives `55T02`.
- A backup without a port lists the ids straight from the bales. Their order is that node's own, so the tool begins the list again if it moves to another node.
