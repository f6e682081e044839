# Going back to any second

**The problem.** A backup was SQL text that a client read at one position. So a mistaken DELETE or a burnt port cost everything since the
last night, one port that was away stopped the backup of all, and a day's request ids would have taken hours to restore.
[The reason against a physical copy](backups.md) had gone with [stable ids](stable-ids.md).

The rejected options below were judged by argument, and not built.

## Where the updates come from

| option | verdict |
| --- | --- |
| The site's stream, with the archive as one more holder | It has cursors and a size limit already. But it leaves out rows that nobody copies, which are most. Adding them would encode and store every write once more, on each node's own thread. |
| A queue in memory, fed as entries are applied | It dies with a restart, and an outage of the store could last only as long as the queue. |
| The whole Raft log | It has every copy that the site receives, and every answer: several times the bytes on a dense graph. |
| **The log on disk, cut down to the site's own commits** | Chosen. It is durable and the same at all members, so the next leader just goes on. The node's thread pays for one more field in a view. |

What is saved is committed, so two leaders cannot disagree, and nothing is fenced. The store needs no conditional write. How far the saving
has got is kept in the store, and not in the log: that needed no new event, and it cannot claim more than the store has.

## When a position is complete

A log is not in position order. The early lane commits ahead of the present, and a change of the schema takes its position long before it is
published. But a site already knows the position at or before which it will publish nothing more, and each segment has that in its name.
Fences need no saving: they say what *others* may still write to a copy, and no copy is saved.

## Bases that wait for nobody

A group's rows have several writers, and a deletion is forgotten after a while. So merging B's old base with A's new one brings back a row that A has deleted.

| option | verdict |
| --- | --- |
| All sites' bases at one position | One port that is away stops all bases. |
| A base waits until its groups are complete | The same, within a group. |
| Each member saves all of its groups' writes | A lost member then stops the others from proving anything complete. |
| **Each base says how far it has all members' writes** | Chosen. The furthest is the authority up to there, and all that is later merges by position. |

A member that has left a group no longer has its own writes to it in its bases. A restore then takes that site's older base, until a member has a newer one.
A site whose log is still whole begins with an empty base, so a new cluster, or a site that joins, has no time that cannot be restored.

## What a restore makes

| option | verdict |
| --- | --- |
| Put back each site's RocksDB files, and cut them at the position | Streams, marks, fences, feeds and the control log would all have to be cut to agree. And each copy would be saved once for each holder. |
| Send raw rows to a running cluster | They would pass through Raft and the streams, which is much of what is slow today. |
| **Write each holder's store before the cluster starts** | Chosen. All rows get one position, before the first tick, so the protocol has nothing to catch up on. |

Two things were found by reading, before any test. A log that began at entry 1 would let a node with an empty disk replay it on an empty store,
so it begins as if trimmed. And a site that joins later gets the catalog only from the control log, so the restored catalog is that log's first change.

**The first run found one bug.** Retention deleted the segment that `head` still named, and a restore then took the backup for damaged.

## The proof

`tests/continuous/record.rs` records each commit's position while a leader is killed, another is paused, a site is killed, one is cut off, members
leave and join a group, and a site is added. Some transactions change the schema, and some travel in pieces. Bases are taken every 2 s. It then restores
to 50 random positions, starts each cluster, and compares every copy with the record. Two planted mistakes must be caught on the same archive:
taking a segment for complete 200 ms early, and merging every base. The first run had 4,141 commits.
It takes about a minute. It does not force two lanes, and neither the simulator nor `verify` saves or restores yet.

## One table, and one port

Both go into a running cluster, so they must pass through SQL. The wanted rows are merged in a scratch store, read by the engine under the catalog of
their moment, and written as the files of `tidemark backup`. All that `retire --backup` has learned about renamed and rewritten tables then applies as it is.

`retire` keeps whichever is further, the archive or the copies. At first it kept the copies, since whole ones opened to writers as soon as they were gathered.
Now [they stay closed, and get the later versions first](bugs/retire_leaves_out_saved_writes_of_cut_off_port.md).

## Measured

Release builds, this and 7c3033ae, each held to four cores of a machine whose load was 50 to 95. One run each, minutes apart, so the ratios are rough.
The old restore ran under the higher load, which flatters ours.

| | SQL text | continuous | aim |
| --- | --- | --- | --- |
| Work lost when all of a site's nodes are killed, 8 times | since the last backup | 18 to 816 ms | under 5 s: met |
| Restoring 20 million rows at 4 sites of 3 nodes | 95.0 s, into a running cluster | 14.9 s, with the start | a tenth: **missed** |
| Saving them | 26.3 s, 336 MiB | 10 s, 160 MiB | |
| Restoring 300,000 request ids | 6.4 s | 3.1 s, with their updates and the start | as fast as rows: **missed** |

Each site's count and checksum of the rows matched after both restores. Ours used 29 s of CPU, so it had about two of its four cores. It was not profiled.
Sorted files that RocksDB only links in would spare it the write buffer. The ids came from segments, which one thread merges. In a base they take the path of rows, but that was not timed.

**What saving does to the booking p99 is not known.** `bench dense` ran three times with an encrypted backup and a base every 10 s, and three times without,
in turn, on a machine with 32 cores whose host was starved. The p99 was 407 to 781 ms with it, and from 94 ms to over 1,475 without, which says nothing.
CPU for a transaction was 622 to 630 µs with it, and 600 to 638 without. All three archives passed `restore --check`.

## Does what is called saved restore?

`tests/promises/saved_positions.py` records clients' commits for two minutes, under faults of nodes and of the store, beside DDL, `apply` and a handover. The backup is
encrypted. It then restores 100 positions that `status` had called saved, and compares every copy with the record. Its control failed, as it must.

| store | commits | faults of nodes, and of the store | equal | the others |
| --- | --- | --- | --- | --- |
| minio, two lanes forced | 7,584 | 16, 15 | 100 | |
| folder | 8,080 | 15, 9 | 99 | One was [refused just after the handover](bugs/no_restore_just_after_removal.md). The next two runs have the fix. |
| minio, two lanes forced | 7,673 | 15, 12 | 100 | |
| folder | 7,840 | 9, 15 | 98 | One [lacked a copy](bugs/restore_amid_handover_lacks_copies.md). At one, `restore` ended with no message. Its exit code was not kept, and the cause is unknown. |
| folder | 5,282 | 12, 12 | 100 | This run and the next have the fix for that copy. |
| folder, two lanes forced | 4,886 | 14, 14 | 100 | |

The silent end has not come again. Every failure of `restore` has a message, which leaves a signal. `down` checks a process's start time, so a reused pid does not explain it.
`restore_until_gives_ids_again.py` also hung once in seven runs, in the same minutes and at a load of about 200. Where it hung is unknown.

## Left to do

- **`backup FOLDER` still writes SQL**, so its writer and its rehearsal stay. A physical restore keeps the ids and the placement of its moment, and makes
  a new cluster. To restore into a running one under another file, it would have to map owners, layouts and sequence blocks by name.
- Each segment records the format in force. A restore refuses a later one, and begins the new cluster in the one recorded. Neither has been run with a second format.
- Each pruning lists every site's objects: 600,000 a site with the defaults. It [keeps few of the names](bugs/pruning_holds_every_name_in_memory.md), and was tried with 200,000.
