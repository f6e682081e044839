# A write-back cache in front of RocksDB

**The problem.** On dense.toml every sailing is stored at all 42 nodes, so 25,000 transactions a second insert about 600,000
versions a second. In a profile of the whole cluster, the threads that apply batches took 233 of about 1,000 µs a transaction, and
RocksDB's flushes and compactions 52 more. The largest single function, at 108 µs, was the search for a version's place in RocksDB's
skip list. That is 4.7 µs for each version: a dozen trips to memory, on cores whose caches 42 processes keep emptying.
The cache of recent versions took another 44 µs. Yet nearly all of these versions are of a few thousand rows, and nobody can read them five seconds later.

These profiles come from a busy 32-core Intel machine and from four 8-core AMD ones, one run each. They show where the time goes.
[past-runs.md](past-runs.md) has the figures from a quiet machine.

**The design.** The Raft log is what makes a write durable, so RocksDB need not have a batch at once.

- A version is added only to a hash table of rows, with short keys and values inline (`store/src/state/cache.rs`). That table is also the read cache.
- Batches gather in a *generation*. When it has taken its share of the memory, which on dense is after 10 to 25 s, or when the store is
  flushed, another thread writes it back in key order. Each insert then lands beside the last, and versions that the retention lets go are left out.
- Applying a batch no longer waits for anything, so the core thread does it itself. That saves a wake-up for each entry at each node.
- A transaction of over 16 KiB goes straight to RocksDB, since its rows come sorted and are seldom hot.

RocksDB still gets a prefix of the batches: a generation's records and its applied index go in one write, after its versions.
A version is dropped only for a newer one of the same generation or an earlier one, and only by a retention that came with those.

| µs a transaction on dense | before | first version (`3bd533e`) | now |
| --- | --- | --- | --- |
| applying batches | 233 | 85 | about 50 |
| writing back | | 36 | 10 |
| flushes and compactions | 52 | 21 | 22 |
| all of the servers | 997 | 736 | |

The last column is from a run in which batches were larger, because the machine was crowded, so it flatters a little.

**What the first version got wrong.**

- Its generations lasted about 6 s, because the change feed's pages filled them. With a window of 5 s, hardly a version was left out, and
  the whole gain was the sorting. They now have three sixteenths of the store's memory, taken from RocksDB's write buffers.
- It kept its keys in B-trees all along, for 21 µs. Most fragments are never scanned, so keys now wait in lists until a reader needs them.
- It visited each row a second time after the write-back, to trim it, for 8 µs. Eviction does that now, a shard at a time.
- Finding a row took three trips to memory, one after another. Sixteen rows' shards are now locked first, and then looked up together, so that the trips overlap.
  Adding versions fell from between 37 and 51 µs to about 30, though not in runs that compare cleanly.

**Rejected without a trial.** A write-back could wait until its generation is older than the window, and then write only each row's newest
version. But it would go by a retention that a crash can lose, so the store on disk would no longer be a prefix of the batches.

**What it costs.** Each node may hold about 60 MB more, of a budget of 1 GiB. Dropping a table's rows first writes everything back, which holds
up the batches behind it for perhaps a tenth of a second; we did not measure that. An error in one of RocksDB's own threads reaches the node within two seconds, and no longer with the next batch.
