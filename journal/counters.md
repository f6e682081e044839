# Counters: a busy number outside the serial order

**The problem.** An ORM loads `free` and saves `free - 1`. At 25,000 a second 44% of such bookings were refused. No serializable design can make them local:
if two ports read each other's number exactly, their waits add up to a round trip. But the application only cares whether any is left.
So it may say that, with [`tidemark.counters`](../docs/counters.md), and its block is then judged as `free > 0` and `free = free + d`.

## The design

Stored rows, constraints, summaries and the log always have the true number. A call records the numbers that it showed. A replay shows those again if the true one is on the same side of the bound,
and keeps the offset between the two for each row. Nothing in `rules.rs` changed.

| choice | instead of | why |
| --- | --- | --- |
| An offset in the run's scratch space | Rewriting the row's bytes as it is read, as a prototype did | Checks, feeds and indexes would have seen the shown number. |
| An assignment is worked out from shown numbers, and then shifted | Telling a write-back from an increment by its syntax | `COALESCE($2, free)` is either, and would lose updates. |
| The bound is tested three ways: below, at and above | `free > 0` alone | A block that saw 2 and writes 1 must not sell the last slot unawares. |
| A comparison in SQL stays exact | Comparing the shown number | A compare-and-set would succeed twice. |
| A delete, a new key, DDL and a definer's function conflict as ever | | A difference means nothing there, or the rule is not the caller's to relax. |
| The setting cannot change within a transaction, and no role can have it | | A write-back of a number that was read as a counter would overwrite others' sales. |
| The summary is promised at the first read | Learning it from waits | Blocks settle in their first second. They took 3 to 6 s. |

## Measured

`bench dense --warmup 5 --seconds 6`, at 25,000 a second, on 32 quiet cores. The builds alternated, with plain release builds and without [windows](windows.md).
The cells are a booking's p50 / p99 in ms, and then the servers' µs for each transaction. Nothing was refused, and the invariants held.

| style | target | counters, `f98a5257` | with [the shorter path](a-statement-in-a-block.md) too |
| --- | --- | --- | --- |
| `orm --counters` | 5 / 20 | 27 / 303, 24 / 174, 45 / 468 | **20 / 163, 18 / 114, 41 / 977** |
| | | 952, 955, 953 | 919, 924, 948 |
| `careful`, which needs none | 5 / 20 | 22 / 166, 19 / 475, 38 / 817 | **15 / 76, 15 / 100, 19 / 114** |
| | | 929, 944, 932 | 905, 898, 892 |
| `wide --counters` | 4 / 10 | 3.7 / 9.3, 3.5 / 8.5, 4.0 / 9.7 | 3.5 / 8.5, 3.5 / 10.2, 6.1 / 16.6 |
| | | 630, 609, 653 | 613, 612, 731 |
| the cores' wait for their host, s | | 2.8, 0.8, 2.2 | 1.5, 0.8, 8.0 |

So on a quiet host counters end the refusals, and `wide` is at its target. **Blocks miss theirs, by three to four times at the median and more at the p99.**

### On a slow host they collapse

The only runs of a later build, `c89bdaf9`, fell on a slow and noisy host. The old build's `function` took 900 µs there, against the usual 620, and the cores waited for 18 to 29 s in 28.

| style | `dab5d59b`, before counters | `c89bdaf9` |
| --- | --- | --- |
| `function`: p50 / p99 | 13.9 / 50, 14.9 / 84, 19.2 / 90 | 10.7 / 48, 13.2 / 156, without the hottest voyage; the third was lost |
| its µs | 896, 901, 894 | 892, 893, 839 |
| `orm --counters`: refused, of about 42,000 bookings | | **14,862, 14,613**, with medians of 4.6 s |
| `locking --counters` | | **15,766, 14,276, 16,125**, with medians of 4.6 to 6.1 s |

The invariants held. At that host's speed the blocks need about 33 cores in the servers alone, so overload explains the refusals. **But these runs cannot rule out a regression** since the table above,
and `locking --counters` has never run at peak on a good host. Time those first.

Overload is also handled badly. Only about half the bookings were done, cancellations were refused too, and there were about 1.2 retries for each booking done, at 1,600 to 1,750 µs a transaction.
Blocks that have begun get so slow that they lose. Admitting fewer would keep them short.

## What limits it now

**The machine.** With counters `orm` costs what `careful` does. The servers take 23 of the 32 cores and the driver 3.6, and those are hyperthreads.
A cancellation, which is one round trip and a sync, takes 8 to 12 ms beside such blocks and 3.5 beside functions. A booking has twelve round trips.
[The next page](a-statement-in-a-block.md) says where that time goes, and what to try.

A block also loses when a plan that it has read is replaced before its COMMIT: 1,600 to 3,500 times for 42,000 bookings. That is correct, and it falls with the latency.

## Naming the read that waits

A run that must wait keeps the read that is to blame, and a request for a window keeps its first. That costs an allocation for each write that waits.
It is put into words only for `pg_stat_activity` or a slow statement, and by the lanes as they stand then. So just after a new promise it may name a lag that was not the cause.
A forwarded write names no read.

## Left

- A group's row, and a partner's row through an index or `FOR UPDATE`, are still read exactly.
- An ORM that also saves `updated_at`, or a version, gains nothing. A second kind of column, whose last writer wins, would serve the first.
- A floor is found only in a table's own `CHECK`, and a column of a domain is refused.
