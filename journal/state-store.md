# Rows in RocksDB: a cache in front, and collection behind

**The problem.** Most reads are of a few thousand rows with many versions. A read by position is a seek, and a seek needs
a RocksDB iterator. The whole transaction has 300 µs.

The cache on this page has since been replaced by [a write-back cache](write-back-cache.md).

**Reads.** `examples/store_cost.rs` loads 10 million rows and runs 400,000 bookings, each with 7 hot reads up to 150 ms in
the past, 2 cold reads and 3 writes; a batch is 4 bookings and 1.8 KB of records. Mean times on a shared machine, where
repeats differ by 20% or so:

| | hot get | cold get | scan, 1 cold row | scan, 10 hot rows | batch | background, a booking |
| --- | --- | --- | --- | --- | --- | --- |
| RocksDB alone | 10.3 µs | 11.8 | 17.3 | 58 | 30 | 28 |
| **with a cache of recent versions** | 0.8 | 12.0 | 17.0 | 69 | 37 | 21 |
| the same; 80 million rows in 16 MiB | 8.6 | 113 | 39 | 82 | 43 | 35 |

The cache saves 66 µs of reads a booking and adds 2 µs of writes, so it stays. The guess had been 2 or 3 µs for a seek.
The profile of the rest is flat: no function has over 8%. Eight changes to RocksDB's settings (larger write buffers,
an earlier first compaction, a smaller base level, larger blocks, more restart points, unpartitioned indexes, no filter
on the write buffer) moved nothing clearly beyond the noise, and none was kept. Stepping less before a seek, while
stepping does not pay, took the hot scan from 64 to 56 µs in one pair of runs.

Loading in batches of 100,000 rows, in key order, ran at 1.7 million rows a second; the slowest of 800 took 110 ms.
42 stores opened at once on 2 cores in at most 445 ms, each with 6 threads, 17 open files and 15 MB.

**Keys are escaped.** With a bare key and position, a bound that starts with a key sorts among that key's versions, and
RocksDB cannot be given the end of a span. Without an end, a scan would walk any tombstones that lie beyond it.

**Collection had three traps,** found by reasoning. Each has a test.

- A compaction filter is also shown versions that a dropped span covers, and one could seem to hide a live version that
  was written later at an older position. So each version carries the number of drops before it.
- RocksDB moves a file that overlaps no other down unread, and a lone hot row makes only such files. So the timed
  flushes write two tombstones, at the ends of the key space.
- A deletion can go only with all that is older, which a compaction may not see. It notes them for a sweeper. The first
  version forgot the notes that it had no room for, and a test that deleted 2,000 rows found some left behind. Now it
  remembers their range and searches it.

**A full disk.** Tried by hand on a 330 MB tmpfs, freeing room 2 s after it filled. The log went on at once, and writes
within 5 s, with nothing lost. But a caller that retried `flush` never got going again: each try queued a job that
failed and slept for a second, and RocksDB waits for that queue before it resumes. Now `flush` tries an empty write first.

**One flipped bit hung RocksDB.** A long run of the test that damages files timed out once, and then passed 18 times. The
folder that it left showed why: with a record's type changed from 1 to 5, RocksDB reads its manifest in an endless loop.
The store now checks the types first, and reports corruption.

**Not solved.** A backward scan steps over a hot row's tombstones one by one, until compactions have taken them to the
last level. A dropped table's space comes back only as compactions reach it.
