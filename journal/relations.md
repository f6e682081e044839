# What an ORM needs, at many sites

ORMs assume tables with integer keys, sequences, foreign keys, savepoints and migrations. Each meets one of two facts here: a
transaction may run many times, and no site sees all the rows. [docs/tables.md](../docs/tables.md) has the results.

## Savepoints

A block is replayed at COMMIT. Dropping the calls that were rolled back is simplest, but the client has seen what they read, and may have
acted on it: "try the INSERT, and on `23505` UPDATE" would commit although the other row had gone. Replaying the block at each ROLLBACK TO
is right, but quadratic, and ORMs take a savepoint for each statement. So a rolled-back call stays in the program with the digest of
its answer or error, and an undo log takes back only its writes.

## Sequences

1. A counter that the transaction itself moves. Blocks that insert would all conflict, and a replay would draw other values than the client saw.
2. Counters among the request ids, outside the lanes. Their versions would not be in order between the two lanes.
3. Values as an input of the program. A run that lacks some goes on with guesses, to count them, and its session reserves that many in a commit of its own.

We built the third. A busy node keeps a stock, which spares most of those commits. Sites get fixed blocks and not interleaved values, so
that one site counts 1, 2, 3 and a site can be added. `setval` lifts a floor and never divides the blocks again, since a site that has not heard could then repeat a value.

## Home tables

A table with no owner column gets a hidden one, so the protocol learned nothing new. Its report copies need marks from the home to every
site. Sending marks between all pairs always would cost the main job, so a site does it only once the catalog names it as a home.

## Foreign keys

Checks and cascades are ordinary statements, queued to the end of the one that causes them, so the read rule makes them serializable. Which
owners may refer to which is fixed in the key when it is made. Deriving it from the copies of the moment would let a removed copy hide a child.

## TRUNCATE lost rows

TRUNCATE gives a table new storage. That was right while a change of the schema was in force everywhere from its position. Once sites came to
adopt changes when they hear of them, the replay test found 49 wrong answers in 60 s (seed 2988248593): sites read the old rows at
later positions, and rows were missing that PostgreSQL had. TRUNCATE now holds the old rows and index entries, as a rewrite does,
and is refused where other sites write. The same seed then had no anomaly.

The first test of restoring foreign keys failed too: no one site can check them. A restore now vouches for its rows.

## Advisory locks

The leader's queues for rows are only memory, and a lock must survive a failover. A row written by the transaction that takes the lock would be rolled
back with it. So a lock is asked for as a sequence's values are, and kept in one row for each session, which its node renews. That the row
runs out is a matter of clocks, so each commit of a holder also requires the row: a paused node loses time, and writes nothing wrong.
One row for each lock would spare the scan of all holders, but this way a late or repeated message is harmless and a deadlock is plain to see.
