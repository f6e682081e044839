# Logical replication, made from the feeds

**The problem.** No standard tool could follow a site. A program had to poll one feed for each table and owner, 73 at a port of the freight network, and merge them itself. After an hour's absence it had to read everything again.
[The manual](../docs/replication.md) says what there is now.

## Where the stream comes from

| option | verdict |
| --- | --- |
| The site's Raft log, as PostgreSQL decodes its WAL | It has copies' updates in the order of arrival, which is not the serial order, and is trimmed within seconds. Holding it would hold marks, answers and request ids too. |
| A log of its own, merged as entries are applied | Every booking would write its rows a third time, with or without a consumer. |
| A client that polls `tidemark.changes` and writes JSON | One more program to run, and no PostgreSQL subscriber could use it. |
| **Merge the feeds when they are read** | Chosen. A feed is already by position, is the same at every node, and says when something is gone. The read rule says how far all are complete. |

So a booking pays one comparison of its keys' table with that of the slots, and nothing else.

## 112 bits in 64

A consumer goes on from an LSN, so a transaction must get the same one each time. A position does not fit.

| option | verdict |
| --- | --- |
| The tick, with all of a tick's transactions sent as one | Simple and safe, but even three statements from one `psql` shared a tick. Debezium also tells by a change's LSN whether it has had it. |
| The sum of the feeds' `seq` | It changes meaning whenever a table or a copy comes or goes. |
| A counter that the slot stores | A subscriber compares the LSNs of two slots, when the worker that has copied a table hands it over. |
| **The tick and a count within it, which may run over** | Chosen (`replication/lsn.rs`). A microsecond has room for 512 numbers, so the count is soon behind the time again. |

The count depends on what is published. So publications remember their past, and a slot remembers its publications while its consumer is within a tick.
A new slot begins only at a tick past which no other slot's count can reach. Otherwise a subscriber could apply a large transaction twice, once from its copy and once from the stream.

## The catalog of the past is gone

PostgreSQL decodes by the catalog as it was. Here old versions last five seconds. Rows can be read by any later definition, so columns went by the present one, [until that lost values](slots-and-the-past.md). The rest is kept on purpose:

- A publication lists each table's **terms**, from and until. With only its present list, a table that was taken out while the consumer was away would lose its last changes in silence.
- A table that is dropped or truncated leaves its definition in the catalog.
- The slot lists whose rows the site held, since a feed says nothing of a copy that comes or goes.

At first a dropped table's feed went with its rows, and a consumer that was five seconds behind got an error. That was safe, but one nightly `TRUNCATE` would have ended every slot that was away.
Now those feeds are held like any others, and leave behind the record of how much is gone.

## The slot

| option | verdict |
| --- | --- |
| In the catalog | Each confirmation would need a majority of the sites. |
| New events in the site's log | New code in the gateway, the leader and the snapshots. |
| **A private row, written by compare-and-set** | Chosen. Failover, restart and fencing come with it. The core only notes its first eight bytes as it applies them. |

The sender writes how far it will go *before* it sends. That costs a commit for each stretch, and shows exactly when every data folder has been put back from a copy: the consumer then asks for a place that was never offered.
A lease of some seconds ahead would have saved the writes, and missed just the copies that were taken shortly before.

Each segment of the feeds lists every strand, and all are saved each second. A week's absence would have made 1,344 segments, so held ones are joined, and there are about 16.

## What Debezium asks

Its connector was read, and version 3.6.3 was run. Beyond what a subscriber needs, it asks for `wal_level`, `pg_replication_slots`, `SET TRANSACTION SNAPSHOT` on an ordinary connection, and two more things:

- **Its transaction's id.** An id that did not rise would mislead the programs that order an outbox by it. So `pg_current_xact_id()` stays refused, and Debezium's one question gets the 0 that a standby gives it.
- **`pg_current_wal_lsn()`**, from which it starts if it has not made the slot itself. Copies trail the clock, so skipping to there could lose their changes. Such a reading has low bits of its own, and skips nothing.

## Measured

These are from the 14 ports of `dense` on three cores of a busy machine, with a release build without LTO. CNSHA had three nodes and the others one. It holds about 60 feeds of the six tables.
The backlog had 84,900 changes in 57,351 transactions, and a reader that only counted took it over loopback.

| | changes a second | the node's CPU for each |
| --- | --- | --- |
| One page of a feed at a time | 105,000 to 127,000 | 6.0 to 7.5 µs |
| With up to 32 KiB of pages from one search (`reads_ahead`) | 167,000 to 183,000 | 3.3 to 3.8 µs |

CNSHA gets 0.6 changes for each of the network's transactions, so **15,000 a second at the peak of 25,000**. That is an extrapolation from 800 and 2,000 a second.
At those rates a page has one or two changes, and each page cost a new RocksDB iterator. Peak's pages are fuller. What is left is flat: no function had over 7% even before.

**A consumer with nothing to receive costs 5 to 7% of a core.** Each survey searches every strand of every feed, twice, although most are empty. Nothing in a view says which feeds have changed,
and keeping that would cost every booking something. So a survey gets a tenth of the time at most, and a site with hundreds of feeds has a longer lag instead.

`workloads/freight/subscriber.py` ran a PostgreSQL 15 subscriber at 800 a second, in the dev profile. It made its first copy under load, lost the leader and then its own node, and was away for five times `feed_keep`.
Its lag had a median of 0.2 s, and all six tables ended equal.

A throwaway consumer also checked each change against its own copy, and that each transaction summed to zero, while three sites wrote groups' rows, large updates and `TRUNCATE`s through kills and partitions.
It hung up at random, 90 times in two runs, with one lane and with two, and went on from within a tick 39 times. After 69,000 transactions and 900,000 changes it equalled its source.

**At the peak's volume**, one node took 8,000 transactions of two changes a second from `pgbench` for 20 s, on the same three cores as its subscriber. The lag was 0.09 to 0.17 s, and 0.44 s as the load ended, and the counts and sums ended equal.
The whole network at 25,000 a second has not been run with a subscriber. `subscriber.py --steady --rate 25000` does that.

**What a consumer costs bookings is not settled.** At 2,000 a second on those three cores, one run each, their median was 2.4 and 3.2 ms with no consumer, 3.0 with an absent one, and 8.0 with a live `pg_recvlogical`.
The cores were then nearly full, and that was before the two changes above. The share of local writes stayed the same.
