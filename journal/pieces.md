# Large updates travel in pieces

**The problem.** A transaction was one log entry, one stream record and one store batch. While one inserted 400,000 rows,
small writes waited 1.3 s at its site and 0.6 s at a holder. [The earlier answer](large-transactions.md) was to announce
such a stall, so that nobody held an election during it. That excused real faults too: a deaf leader stayed for up to
20 s during a neighbour's load. And four large results that came back together made one entry of over 256 MiB, which
failed an assertion in the leader.

The difficulty is that rows are stored under their position, and a transaction has no position until it commits.

## The options

Only the last was built. The others were rejected by reasoning, and have no measurements.

| option | why not |
| --- | --- |
| Split one large entry into several, and apply it when the last has come | It bounds messages, but the stall is in applying, and that stays. |
| Choose a future position, and write the rows there ahead of the clock | The position is a guess at how long writing takes. After a conflict or a failover, the rows must be erased before the clock gets there, so the clock waits. |
| Write the rows at the present position, behind a lock on their ranges | A range of an index covers nearly all of it, so small writes to that table would wait after all. It also needs a way to erase versions. |
| Write intents under a transaction id, and resolve them on reading, as CockroachDB does | Every read of the store, and its collection of old versions, must learn about intents. Every row is written to the store as a key twice. |
| Commit first, and make readers of those ranges wait until the rows are stored | The same waits as with the lock. The reader's side is no simpler than merging. |
| **Keep the pieces in memory, commit with a small record, and merge them into reads until they are stored** | Chosen. Nobody waits, and the store does not change. |

A piece is a sorted block of one fragment's rows, so a point read is a binary search and a scan is one more merge, as the
leader's overlay already needed. A holder takes a piece or leaves it without unpacking it. The cost is memory: each member
and holder has a large update in memory from its first piece until it is installed, at about the size of its keys and values.
That is bounded: a site stops staging while 64 MiB waits to be installed, and stops taking other sites' pieces at twice that.

## Details that took thought

- **The change feed.** A change's `seq` must be fixed at the commit, but its page is written later, after the pages of later
  transactions. My first plan was to send readers of the feed back to before the update. That does not work for a
  transaction that reads the feed and writes, since it runs at the present. So the commit reserves the numbers, and leaves a
  placeholder page that sends the reader to the pieces.
- **Restarting.** A site's state is saved about once a second, and the log is replayed from there. Pieces that are deleted as soon as
  they are installed may still be named by the saved state. They are deleted only in the batch that saves it again.
- **An old view can bring a row back.** A slow reader's view has the update in memory. If a later deletion of one of its rows
  were collected from the store, that reader would find the row again. Deletions are kept while any view has an older update.
- **Reseeding.** A reseed may begin between an update's pieces and its commit. It sends the pieces so far, and the holder keeps them
  apart from those of the stream until the reseed ends. With one shared set, a late packet could commit an update whose pieces
  the reseed had already used up, and the holder's feed would have lacked its changes.
- **Staging comes before fences**, so that other sites' readers are not held up while pieces travel. The request for a fence then queues
  behind the pieces, so a large transaction's 2 s for waiting is lengthened by an allowance for their transfer, of 15 s at most.
  A cut is refused as promptly as for any other write. This replaces the exception for COPY, and goes by size alone.
- **Work that was in proportion to the rows hid in the scheduler**: checking every read against the read rule, listing the keys
  that need fences, and freeing the write set. The run's own thread now reduces these to one range for each fragment.
- **Long answers** go through the log in parts too, and only the client's node keeps them.

## Measurements

`crates/bench/examples/large_updates.rs`: two sites of three nodes, with a client at each node making small writes to another table.
Release builds on an idle machine of 32 cores, three runs each, in turn. Each figure is the median and then the range. With
no load, the longest wait was 6 or 7 ms.

| load | | 6632af8 | 92a1c5f |
| --- | --- | --- | --- |
| INSERT of 400,000 rows | longest wait at its site, ms | 1,033 (699 to 1,184) | **22** (21 to 23) |
| | at the holder | 900 (515 to 1,039) | **30** (27 to 32) |
| | time to commit, s | 2.5 (2.3 to 2.6) | 1.8 (1.7 to 2.1) |
| INSERT of 8,192 rows of 4 KiB | longest wait at its site, ms | 435 (381 to 672) | 21 (20 to 28) |
| | at the holder | 426 (389 to 559) | 33 (32 to 39) |
| 20 COPYs of 100,000 rows | longest wait at its site, ms | 515 (502 to 563) | 38 (29 to 65) |
| | at the holder | 429 (407 to 430) | 35 (33 to 38) |
| | time to commit, s | 27.6 (24.6 to 28.2) | 25.5 (23.5 to 25.7) |
| INSERT of one row of 30 MB | longest wait at its site, ms | 534 (487 to 593) | 292 (273 to 310) |
| | at the holder | 507 (413 to 528) | 261 (256 to 288) |

The whole run took 233 s of CPU against 203 s. I did not find out why. The small writers are no longer stalled, so they do more, and the
later commit has other changes too, such as comparing copies in the background.

Six sites of one node each, all copying each other, loaded 600,000 rows each at once, in COPYs of 100,000 with no retries. This
is the load that the announcements were made for. One run each, on a machine at a load of about 100 on 32 cores:

| | 6632af8 | with pieces |
| --- | --- | --- |
| errors | none | none |
| time | 41 s | 21 s |
| times that a site left another behind | 36 | 0 |
| largest node's peak memory | 355 MiB | 262 MiB |

The simulator's seeds use pieces of 500 and 1,500 bytes, check the size of every entry, and check at the end that no store has a piece
left. Five planted mistakes are caught by random seeds. A sixth, an entry that takes all that arrives between two polls, was not
caught in 300 seeds, so a script stages it.

## What is left

- One value of tens of megabytes travels in pieces, but is still a single write to the store. [The store's thread joins it](bugs/long_value_silences_node.md).
- A transaction whose reads keep being overwritten runs with the site to itself, and keeps it while its pieces are logged.
- A request goes to the leader in one message, however large its COPY data is.
- Writes to the schema stay in the commit record, so a transaction may make 16 MiB of them at most.
