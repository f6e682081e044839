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
