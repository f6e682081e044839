# Long scans and bulk writes

This is from [the work that was shelved](shelved-work.md), and but for [the last section](#as-merged) its figures are of that build. **Only the packs are in the product.** The windows, the
entries that are not looked up, the faster hash and the gaps beside an uninstalled update are not.

**The problem.** With [the planner](planner.md) in place, 29 of 75 ordinary cases still took over 3 times as long as on PostgreSQL 15, and 7 over 10 times. A scanned row cost 320 ns against 57.
The profile was flat, with no function over 5%: RocksDB's merge of its levels, a header to decode, two allocations, and a page that was moved at each of three layers.
A bulk write spent much of its time in seeks, since it looks each key up before it writes it.

## Scans

| option | why not |
| --- | --- |
| Trim each layer | RocksDB's own step is about a third of the cost, so by estimate `count(*)` would stay near 3 times. |
| Put scanned rows in the row cache | It is a hash table: it has no order, takes about 150 bytes more for each row, and a report would push out the bookings' rows. |
| Cache only what RocksDB has | A table whose rows wait in memory to be written back would gain nothing. |
| **Keep each range's newest versions end to end, and lend them** | Chosen. |

A **pack** has up to 1,024 rows. A write drops the pack of its key, by the same protocol as [gaps](planner.md#a-queues-head). A page is taken from a pack only if none of its versions is newer than the reader, and nothing in memory overlaps it. Otherwise that page is read as before.
Packs borrow up to half of the block cache, so no budget grows.

Bookings are left alone. A range is packed only from its 129th row, and a statement scans no pack until it has read 128 rows. A write or a look-up in a fragment without packs costs one atomic load.

A statement that seeks many short ranges packs the rows after every 128th, which can waste 40% of its seeks at worst, by estimate.

## Bulk writes

After 512 writes a run reads ahead in **windows**, which grow while their keys are used and stop when they are not. One window answers for all the keys of an empty range.
A new entry in a built index is not looked up at all, since its row shows that it cannot be there. To delete entries unread as well was rejected: a deletion takes the next version number.
Each step of building an index sorts its entries, which lets windows serve it.

## What each gains by itself

The server's CPU in ms, as the median of three, in one development build with a switch for each. The machine had four runnable threads for each core, and single runs differ by up to a half, so the gains of the last two are only roughly known.

| | all on | without packs | without windows | with new entries looked up |
| --- | --- | --- | --- | --- |
| A sum over 80,000 rows, the first time | 36 | 46 | 41 | 35 |
| The same again | 6 | 46 | 5 | 6 |
| 40,000 rows into an empty table with an index | 191 | 248 | 228 | 229 |
| 40,000 more | 184 | 242 | 236 | 314 |
| `CREATE UNIQUE INDEX` | 349 | 378 | 466 | 322 |
| `DELETE` of all | 649 | 635 | 775 | 579 |

The faster hash in joins and groups, the search by the heads of keys, and the packs for short ranges were not timed by themselves.

**What it costs.** On a table that is twice too large for the packs, the first scan took 740 ms of CPU against 572, and the next six 275 to 402 against 372 to 543. The node's peak was 198 MiB against 193.
Bookings on `acyclic` at 3,000 a second took 1,121 to 1,190 µs of CPU with streams, packs and windows, and 1,146 to 1,247 without, in four runs each. Their latency was not measured on a quiet machine.

## The count

These are 77 ordinary queries and bulk writes on 500,000 bookings and 2 million charges, at one node. "Before" is one run of `d253b174`, and the others are the medians of three, in ms at the larger size.

| | before | after | PostgreSQL |
| --- | --- | --- | --- |
| Cases over 3 times | 29 | 8 (single runs: 12, 9, 9) | |
| Cases over 10 times | 7 | 3 (single runs: 3, 3, 1) | |
| `count(*)` of 2 million rows that were scanned before | 646 | 114 | 136 |
| Their sum, average and maximum | 1,232 | 373 | 312 |
| `OFFSET 50000` by an index | 101 | 23 | 8.7 |
| Loading 2.5 million rows by COPY | 28,627 | 17,620 | 8,747 |
| pgbench's million rows | 18,912 | 9,683 | 2,140 |
| `DELETE` of 100,000 rows | 1,134 | 586 | 88 |
| `CREATE INDEX` on those | 1,954 | 920 | 69 |
| `CREATE UNIQUE INDEX` | 1,792 | 471 | 62 |

## Wrong guesses

- I took a queue's slow head to be the rule that no gap is used beside an uninstalled update, and lifted that, to no gain. The scan stopped at the store's first row, which the update hid, so each page had one deletion and no gap was ever looked for.
  The first query behind 100,000 deletions still takes 140 to 330 ms, and the later ones 0.05 where they took 150.
- Half a second of each `CREATE INDEX` was sleep. The statement builds the first page itself, and the builder took that for another node's work and backed off.
- I expected a look-up in a pack to take 0.3 µs. A plain binary search took over 1 µs, in trips to memory. It is not put in the row cache, since a write tells that cache first and the packs second.
- A deep `OFFSET` went to a full sort under some samples, and took 500 ms: the planner doubled the rows wanted, whatever their number.

## What is left

- A write set is a B-tree of separately allocated keys. Comparing, packing and freeing those leads the profile of a bulk write.
- A first scan is no quicker than before, and a row that is in no cache takes 20 µs or more to fetch.
- A new foreign key looks each parent up, where a hash table would do.

The simulator's tables are too small for packs or windows. They were checked by the store's model test, by bulk work beside PostgreSQL, and by scans among transfers.
Those scans failed as they should when writes dropped no pack, and when a page's versions were not compared with the reader's position.

## As merged

The packs were taken over as they were, but for one thing: a scan that may be given only a summary of a copy reads no pack, since a pack lends whole rows and counters now rest on that.
The test of scans among transfers is `tests/sessions/long_scans.rs`. The comparison with PostgreSQL was not run again.

One node's CPU in ms for 500,000 rows, in release builds without LTO that ran side by side on a busy machine:

| | before | after |
| --- | --- | --- |
| the first `count(*)` | 261 | **384** |
| the next two | 270, 234 | 40, 39 |
| a sum, an average and a maximum, twice | 314, 277 | 103, 94 |
