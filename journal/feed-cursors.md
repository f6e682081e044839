# A cursor that names its history

**The problem.** `tidemark.changes` took a name and a number. After a restore, a consumer that went on from 50 got 20 of 60 new bookings, with no error, and the table had the same OID.
[A replaced table](bugs/replaced_table_leaves_gap_in_feed.md) did the same. Nor was there a way to do what `55T04` advised: nothing told which `seq` goes with a snapshot.

## What a cursor holds

A digest of its history, a `seq`, and that change's position (`sql/src/feed_cursor.rs`).

| what names the history | verdict |
| --- | --- |
| The table's OID | The same in a restored cluster. |
| The table's version base | The same in two restores of one backup. |
| The cluster's id | SQL cannot see it, and the table would have to be named as well. |
| **The random seed of the table's CREATE**, with its serial, the time of its last emptying, the owner and the owner's losses | Chosen. A restore makes its tables anew, so it needs no code. A table of format 7 has no seed, and its time in microseconds does that job. |

No catalog can know that every data folder was put back from a copy. So a read checks that the cursor's own change is still at the cursor's position.
If the feed is shorter than the cursor, the node is either behind or on a fork, and it is on a fork if its last change is the later one.
The check is skipped if that very change is the last to have expired.

A cursor as a `bigint` was weighed, since it would fit an untyped `$3`. After 34 bits of count it has 29 for history and position together, and two positions could not be compared.
So it is a text. An untyped parameter has to stay a `bigint` for the drivers that ask for its type, and a cursor needs `$3::text`.

## A bare `seq`

| option | verdict |
| --- | --- |
| Each connection remembers 512 feeds | It was built, bred two bugs, and missed any consumer that connects again. Deleted. |
| Each history counts from an offset of its own | Old consumers could go on after one error. But `seq` would not count from 1, a rename would renumber a feed, and two restores could only differ by chance. |
| Refuse every `seq` | It breaks every consumer. |
| **Refuse it where the name has had another feed** | Chosen. A table that leaves a name leaves an entry in the catalog, and the next to take it is marked (`catalog/former_names.rs`). |

Marking only the restored tables is not enough. A table that was made after the backup is made again by the same migration, and its consumer has a `seq` too. So a restore marks every name.

The old manual's example was `SELECT *`, and a consumer may well have a column or a variable called `cursor`. So with a number for `after`, the new column is left out of `*`, and yields to any other of its name.

## The cursor of a snapshot

TRUNCATE found a feed's length by a binary search over reads. That is wrong for an old snapshot: once later changes have expired, it returns a number past the snapshot, which would be a silent gap.
`Access::last_change` seeks each strand to the run's position, and says when it cannot tell. TRUNCATE uses it too. The simulator checks it in runs of their own (`run_cursor_seed`), and catches `EndFeedPastSnapshot`.
At first every read of a feed asked for it. That passed 1,000 seeds, but changed the workload of every older seed.

## What it costs

Medians through psycopg2, on one node with 200,000 changes, in the dev profile. The machine was busy, and each was measured once.

| query | before | by `seq` | by cursor |
| --- | --- | --- | --- |
| a poll that finds nothing | 0.39 ms | 0.35 ms | 0.39 ms |
| 100 changes from the middle | 1.3 ms | 1.6 ms | 3.9 ms |
| counting all 200,000 | 470 ms | 560 ms | |
| `tidemark.feed_cursor` | | | 0.16 ms, and 6 µs for each further call in a query |

An insert of one row took 4.5 ms before, and 4.1 ms after.

## The order within a transaction

See [the bug](bugs/feed_inserts_before_it_deletes.md).
