# The Raft log is segment files, written past the page cache

**The problem.** Every answer waits for a sync of the log. With 42 nodes on one disk, each syncing up to 1,000 times a
second, the CPU that a sync takes is a large part of the 300 µs that a transaction may use, and an idle cluster (100
syncs a second a node) must stay under one core.

**What was tried.** The commit "store: try the log on a second RocksDB, and on four kinds of file" has each candidate's
write path in `examples/log_sync.rs`. 42 threads, each with its own files, 2 or 3 s a run, on ext4 on a virtual disk,
on a shared machine. CPU is the calling thread's, so it leaves out the kernel's workers.

| 1,000 bytes, aiming at 1,000 a second | syncs a second | p50 µs | p99 µs | CPU µs | CPU µs at 100 bytes, 100 a second |
| --- | --- | --- | --- | --- | --- |
| a second RocksDB | 529 | 1,623 | 4,479 | 107 | 107 |
| the same, recycling its WAL files | 763 | 1,199 | 2,239 | 83 | 118 |
| `fallocate`, write, `fdatasync` | 615 | 1,535 | 2,863 | 85 | 85 |
| filled with zeros, write, `fdatasync` | 628 | 1,511 | 2,703 | 86 | 79 |
| filled, `O_DIRECT`, `fdatasync` | 787 | 1,167 | 2,079 | 70 | 73 |
| **filled, `O_DIRECT` and `O_DSYNC`** | 765 | 1,207 | 2,175 | 71 | 66 |

A second run of the busy case put them in nearly the same order (CPU 144, 86, 68, 85, 71, 62).

**The choice.** The last: it is the cheapest, or as good as, in each run, and is one system call. Recycling RocksDB was
closer than expected under load, but cost the most when idle, and would also write the entries out again when it
flushes. The guess that was wrong: that plain preallocated files would win. Through the page cache they lost to it.

The finished log, with frames, checksums and a thread that makes the next segment, on a busier machine:

| 42 logs | syncs a second | p50 µs | p99 µs | CPU µs |
| --- | --- | --- | --- | --- |
| 1,000 bytes, aiming at 1,000 a second | 663 | 1,375 | 3,375 | 77 |
| 2,000 bytes, aiming at 500 | 457 | 639 | 4,799 | 71 |
| 100 bytes, 100 a second | 99 | 461 | 5,439 | 77 |

**What follows.** Idle syncs cost a third of a core in all. This disk gives about 30,000 syncs a second, whoever asks, and
at that rate they cost about 2.2 cores: nearly 90 µs for each of 25,000 transactions. Only fewer, larger entries can
lower that. Reading entries back always goes to the disk, so recent ones are best kept in memory above the log.

**A bug that reading found.** The thread made the next spare as soon as the last was taken. A kill before the first frame
reached the taken one then left two segments without a frame, which recovery calls damage: a replicated node set its
sound data aside, and a lone one would not start. A large entry makes the window wide, since it always starts a segment
and is slow to encode; a test that kills during a 200 MB write failed on its first run. The spare is now ordered only after
that first frame is durable, so recovery is as strict as it was. The older kill test wrote 3 kB frames, and never hit it.
