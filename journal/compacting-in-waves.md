# Compacting came in waves

[At full size](full-size-with-ids.md), each node of a small port rewrote its whole store every two or three minutes, and so did [nearly idle ones](full-size-again.md#what-stands-in-the-way).

**Cause.** Only a compaction collects old versions, so upkeep flushed six times, half a minute apart, after any 10,000 new ones. Each of those files spans every key, and a compaction of them rewrites
all the level beneath. In a store under about 224 MiB that is all of it.

I took it that every fourth flush does so. That holds at 2,500 versions a second, but at 400 the store was rewritten only once in eight minutes. RocksDB probably merges flushed files among themselves while they are under a twentieth of
the level beneath. So the waste was smaller than I had guessed, and so is the gain.

| option | verdict |
| --- | --- |
| A second, small level | On paper: one more rewrite of every row under heavy load, and collected versions would stay there as tombstones. Not built. |
| Collect only after a share of the store is new | A small queue beside a large table would then be scanned through all that share. |
| **Flushes are paid for** | Chosen. A new version pays for four entries of the level beneath, and so do 32 steps of a scan over old versions or deletions. A flush that is not paid for waits ten minutes. |

One node with a budget of 4 GiB and two million rows in 180 MiB, whose rows are updated at random. Each is one run on a busy machine.

| versions a second, at most | for | compacting, before | after | all that was written, before | after |
| --- | --- | --- | --- | --- | --- |
| 400 | the first 200 s | 1.6 s | none | 173 MiB | 44 |
| 400 | 480 s more | 1.5 s | 1.1 s | 245 MiB | 151 |
| 3,000 | 420 s | 5.4 s | 4.7 s | 625 MiB | 551 |

So a store is now rewritten once for each quarter of it that is new, and at least every 40 minutes while anything is. The full-size run has not been repeated with this.
Nor has that of the nearly idle ports, whose wave came minutes after their load, and may be the load's own.

The cost is that old versions in a quiet store can stay for an hour, where they stayed for three minutes. They are at most about a third of its entries, or four write buffers.

## Many tables

With 20,000 tables of one row, an idle node used 19% of a core. Most of it was not the store's: two background jobs went through every table three times a second, to find foreign keys from an older release.
They now keep a no until the schema changes. That leaves 5%.

The store still cuts a file at each table's layout, which gave 20,010 files and 17 s of a core for one rewrite. RocksDB's Rust binding has only the cut at a fixed prefix, and that cannot change while the store is open.
A shorter prefix would put all the tables of an ordinary cluster in the same files, which the cut is there to prevent. That is not mended.
