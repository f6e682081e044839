# Comparing copies

**The problem.** A copy that had diverged went unnoticed. A defect in installing snapshots left one site's copy 200 rows
short, with every checksum right, and only an outside script could tell. It must also work with 43 million rows on a node,
more than fit in its memory, while bookings go on.

## What is compared

| option | what came of it |
| --- | --- |
| A running hash of the log or the stream | Cheap, but it shows that nodes were *given* the same updates, and not that they hold the same rows. It misses a skipped entry's effects, a bad compaction and a bad reseed. |
| A hash of each fragment, kept up to date by every write | Each write must then read the old row, on the hot path, and the hash still says nothing about what the disk holds. |
| A log entry that makes each member hash a snapshot of its store | Works only within a site, and holds a snapshot for as long as the scan takes. |
| A digest of a bounded key range, as a read at one position sees it | Chosen. |

None of the first three was built. The fourth needs no new guarantee: the read rule already says that every copy that is complete
through a position gives the same rows there. So the same question serves members, lazy and eager holders, report copies and
groups. It asks the frontier how far a fragment is complete, and assumes nothing else about clocks or streams. Each range
gets a fresh position, so versions are pinned for milliseconds, and never for a pass.

Things that correct nodes may hold differently had to be left out: deletions, request ids that have expired, and dropped
tables. Each node collects those in its own time, and a pin keeps none of them.

**Who says where a range ends?** If the leader chose it from its own rows, a leader that lacked a whole table would ask for
all of it in one step, or never ask. So every node stops after the same number of live rows and reports where, and
the next table is the first that any node has. A run of deletions is not bounded by that, so a node may also answer "ask for less".

**An owner may have eleven holders**, and would scan its rows for each. A holder therefore asks one node of the owner, a
different one each time, and all of them only when that one disagrees. At first a node that was dead was asked
again at every third range, at 8 s each time, because the retry had succeeded without it.

## What is done about a mismatch

A member that is told that it is outvoted reads the range again before it gives up its store. That makes a late or repeated
verdict harmless, with no need to number stores.

A holder that differs from its owner may have the last good copy. The next update from the owner, or a reseed, would cover it.

| option | what came of it |
| --- | --- |
| Stop taking the owner's stream | One bad row would stop a third of all bookings, like a lost port. |
| Copy the range to a file | It needs a format, a tool to read it, and a bound for when a whole table differs. The file would be on one node. |
| Pin the position, through the log | Chosen. It survives failovers, restarts and rebuilds, and `SET tidemark.at` already reads it with plain SQL. |

The pin is not released when the copies agree again, since that is also what happens when the owner overwrites the good rows.
Its price is that of a long outage: deletions and dropped tables are not reclaimed at that site meanwhile.

## What it costs

On a busy machine, `tidemark check` compared 1.4 million rows of about 80 bytes among three nodes in 1.2 s, while 100 of them
were being updated. That took 0.6 s of CPU at each node, or 0.45 µs a row, so the default pace of 5,000 rows a second is about
0.2% of a core. Against an owner 100 ms away, the round trip of each range of 8,192 rows sets the speed of a check.

## What is left

- A member that is rebuilt from one that is wrong in another range, before that is found, has the wrong rows too. The two [outvote nobody](bugs/rebuilt_member_makes_wrong_majority.md).
- The schema is compared only within a site. [Change feeds](bugs/check_misses_wrong_feed.md) are compared as far back as both copies have them, and other records not at all.
- A pass starts afresh when the whole site restarts, but [not under a new leader](bugs/new_leader_restarts_comparison.md). An alert fires if no pass has ended for three days.

## Tests

Two thirds of the simulator's seeds compare in the background through all their faults, and any alarm fails the seed. A changed
row would give wrong answers until it was found, which the other checkers would rightly report. So seeds change one only at
their end, at a member or at a whole holder, and require that it is found. With one member made to skip the wait for completeness,
6 seeds of 60 failed on a false alarm. Without that mistake, none of 3,000 did.
