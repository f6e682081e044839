# Work that grows with the data

**The problem.** Some statements passed every small test and could never finish at full size, since each was one transaction, one read or one timeout: a constraint on a busy table of one site, `COPY TO`, and a cursor after a pause.

## Proving a constraint

| option | why not |
| --- | --- |
| Let the long scan have the site | Bookings stop for minutes. |
| Scan on a snapshot, and at COMMIT try what the feed shows to have changed | It needs no trial in the catalog, and sees the transaction's own types. But the feed may be trimmed during an hour's scan, and it would be a second mechanism beside validations. It was not built. |
| **The validation that tables of several sites have** | Chosen. Its progress is a row, so it survives a failover, and validations take turns. |

A validation knows only what is committed, so three things had to be added.

- **The transaction's own writes.** It may be mending the very rows that break the rule. So those rows are only listed as suspects, as duplicates already were, and the statement tries the suspects and its own rows by key.
- **Functions.** A rule that calls a pure one travels as the predicate of a partial index, which already follows a function that is replaced or dropped.
- **Foreign keys.** A child that has been tried can lose its parent. To list lost parents for the end would need a scan of the children there. So a first validation keeps each parent that has a child, and the second, on the children, names it.
  If the first ends early, the second is worth nothing and is begun again. A key that is in force as `NOT VALID` keeps its parents itself, so its cascades go on.

A CHECK writes nothing, so its steps have 16 times an index's pages. A foreign key first had an index's pace, which was 34,000 rows a second beside 400 writes, and now has 4 times the pages.

## Reading

`COPY TO` had been [left out of streaming](streaming.md#what-is-left-out), because a whole export was no quicker for it. That measured the wrong thing: what mattered was that the export had no end of size.
It now goes through the cursor's stream, after its call has been answered. Smaller ones are computed whole as before, so their errors still come first.

A run that waits for its client must end some time, and the next had to pass all earlier rows. A **bookmark** is the span of the scan's latest page and the count of rows before it. It is noted for each page and not for each row,
so that it costs a booking nothing, and it serves indexes and both directions alike. With it a block needs no waiting run at all, which is the way out when none is to be had.

## At size

One run each, with the debug build, on four cores of a machine that had several times too much to do. So the times are pessimistic. The budget was 1,280 MiB, and no write was refused.

| job | beside | took | the writes' median, 99th percentile and worst, in ms |
| --- | --- | --- | --- |
| nothing, on 40 million rows | about 400 writes a second | | 6, 18, 44 |
| `pg_dump` of those, 1 GB | the same | 70 s | 3, 15, 79 |
| `pg_dump` of two owners' wide rows, 4.8 GB, half from a copy that is being written | the same | 161 s | 4, 15, 86 |
| 50,000 rows of a cursor at row 39 million, after a pause of 23 s | the same | 0.1 s | |
| CHECK on the 40 million | the same | 88 s | 6, 17, 202 |
| foreign key on those, at an index's pace | the same | stopped at 19 million, after about 10 minutes | |
| foreign key on 2 million, at the pace that was kept | 1,000 a second, each to one of the 100 parents and to a new child | 67 s | 6, 18, about 130 |
| a subscriber's first copy of 2 million wide rows, and `pg_dump` beside it | | 98 s | |

The node's peak stayed at the 582 MiB of the load. With each of three nodes paused in turn, the leader among them, a foreign key's count of rows never fell, and the statement took 12 to 14 s each time.
