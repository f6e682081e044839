# A scan walked through a dropped neighbour

**How it showed.** Beside a dropped table of 90,000 rows, a scan of two rows took 2 to 4 ms, against 0.05, until the next flush.

**Cause.** A kept iterator has no upper bound, and RocksDB does not count the rows under a range deletion among those that it may skip.

**Fix.** Scans have bounded iterators from a drop until it is flushed. Found by [a review](../review-of-the-commit-path.md), before any release. It has no test in the suite, since only a time shows it.
