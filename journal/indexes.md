# Indexes, joins and added columns

## The problem

A site can write only its own and its groups' rows. So the site that runs CREATE INDEX or ALTER TABLE can neither fill in
an index nor rewrite a row for anyone else, and cannot even see most of the rows that a new constraint is about.

## An index is one more table

It has the layout of its table and a serial of its own, and its entries are written in the row's transaction. The core
then fences, replicates and versions them without knowing. Since fences name index keys, a UNIQUE check is a read of a
small range, and need not overlap every fence in the fragment. One bit of the serial tells the core that entries need no change feed.

A plan depends only on its table's catalog entry, which holds the indexes, so a booking reads no more keys than before.
`booking_cost`, best of 21 rounds, three runs each by turns: `book` took 4.62 to 4.69 µs before and 4.66 to 4.72 after,
and `quote` 2.97 to 3.01 before and 2.97 to 2.99 after.

## Each owner builds its own part

From the DDL's position on, every write keeps its own entry right. Each owner adds the older rows 256 at a time, and keeps
its place in a row of the index's fragment. Until that row says "built", a reader works the entries out from a scan, sorts
them, and goes on as if it had read them. So rows and order are the same at every stage, and a plan never has to change.

Not tried: building inside the DDL at every site (it would hold every site's fences for as long as the largest table
takes), and building at each holder as it applies updates (the core would have to know the schema).

**The first design let a writer scan too, to check UNIQUE, and that was wrong.** On 12 idle nodes it looked harmless: 125 ms
for an insert beside 200,000 rows. Under the freight workload every booking scanned 84,000 rows, and the site choked.
Then a write scanned at most 10,000, and beside a larger table was refused; since trials (below), none scans. All runs below are 42 nodes,
6 million rows and 3,000 transactions a second, on 32 shared cores, with the DDL 3 s into the window. They are single runs.

| during the window | load average | booking p99 | quotes answered a second, and p50 |
| --- | --- | --- | --- |
| nothing | 62 | 173 ms | 1,366, 0.5 ms |
| CREATE UNIQUE INDEX, writers scan, 4 ms between steps | 145 | most timed out | 803, 5,100 ms |
| CREATE UNIQUE INDEX, writers refused, 25 ms between steps | 89 | most refused for 22 s | 1,363, 4.7 ms |
| CREATE INDEX, 4 ms between steps | not noted; over 96 before and after | 5,700 ms | 1,114, 2,300 ms |
| CREATE INDEX, 25 ms between steps | 87 | 1,156 ms | 1,343, 51 ms |
| the same again, with a quarter of the machine idle | 69 | 217 ms | 1,346, 0.4 ms |
| nothing, with both indexes built | 87 | 168 ms | 1,364, 0.6 ms |

The load differed too much for the rows to give ratios. What they show is that building needs spare CPU: 14 sites at 8,000
rows a second each took 3 to 4 more cores. So the pace yields to load: a step is 256 rows at a busy site, which takes a port with 40
million rows 80 minutes, and up to 8,192 at a quiet one. The load is the whole site's, from its log, since all clients may be on
another node. A unique index on a million rows, on six nodes and 8 cores, took 13.5 s at an idle site, and 24 s beside one busy
writer. The fixed pace would have taken two minutes. A first version had only two paces, and took 16 s or 48 s as that writer fell either side of the line.

## Duplicates that predate a unique index

**The first answer was wrong.** The statement compared the rows that its own site writes, said in a NOTICE that this was not all,
and succeeded. A unique index could then hold duplicates. We had feared that the cure would make DDL a thing in several steps,
which a crash could leave half done.

It does not, if the proof comes *before* the transaction (`sql/src/validation.rs`). The statement asks for a trial: the same index,
hidden, added by a transaction of its own. Each owner builds its part and writes a verdict into the catalog, the one place that
all sites both write and read. The session then runs the client's transaction again, and the statement adopts the trial or
fails with `23505`. The core needed no change, and the transaction is still all or nothing, in a BEGIN block too.

- A write during the trial checks only the entries that are there. If it misses an older row, the building finds the pair and the
  statement fails. So no write scans, and a large table no longer refuses all new values while it builds.
- A write that does find a rival gets `55000`, not `23505`, since the index may never be made. For the same reason a trial is no
  arbiter for ON CONFLICT.
- A session that dies cannot end its trial, so it renews a lease, and any node ends a trial whose lease has stood for 8 s.

Since [a majority decides the schema](deciding-the-schema.md), verdicts and leases are notes in each site's stream, and a write gets `55000` only
once its owner has given its verdict.

Not chosen: committing the index as "invalid" and dropping it on failure, as CREATE INDEX CONCURRENTLY does. That cannot be part of a
larger transaction. On 42 nodes and 8 cores a trial takes 1.2 s for an empty table, against 0.5 s for a CREATE TABLE. On `bookings`, with 21,000 rows at
the site that asked, it took 3.4 s when idle, and 5.4 s under 5,000 transactions a second. None was refused; their p99 over those 25 s was 233 ms, where about 120 is usual.

ADD COLUMN has no such gap: what it accepts holds for any row, seen or not. A UNIQUE without the owner column is refused, as it
would mean less than it says.

## Added columns

A row's value is its columns end to end, so its length tells which it was written with, and the catalog keeps the value for
the rest. An update that arrives late, made under the old schema, needs no care at all.

## Joins

No statistics: the input whose key is best known goes first, and constants spread along equalities, so naming one table's
owner spares the other's copies. Where no seek helps, a hash table is filled one owner at a time, as each comes up. Filling it
for all owners at once would be simpler, but would make a join on `port` wait for ports that it never uses.

## What the tests found

- 1,500 random writes, reads and three-way joins give PostgreSQL's answers, at every stage of building (`random.rs`).
- `verify` has a table of its own for this, because an index's fences could hide a missing fence on the lists' rows. It caught
  each of three planted mistakes within 22 s: trusting an unbuilt index (6 anomalies), older rows without the default (926),
  and no UNIQUE check for a group (242). Its first run also showed that `INSERT ... SELECT 1 ON CONFLICT` did not parse.
- Found by reading: a function called by an UPDATE could change the same row after its old entries had been worked out, and
  leave a stale one for good. Writing an indexed table from inside such a statement is now refused.

## Can the builder keep a site down?

Every node sends an unfinished step again after each start, so a step that crashed the leader would do so for ever. But a step has no way to that which a client's statement lacks. It is
one statement, under the same bounds on work, memory and stack. A panic in SQL ends as `XX000` (`executor/src/panics.rs`). It runs no user's function, since a CHECK that calls one, and
an index on an expression, are refused. We tried rules that divide by zero, that make 900 MB of text, and that run a nested pattern over rows of 3 MB, and indexes on those rows. Each statement
ended, and no node did. What is left is a broken invariant of the core or the store, which is meant to stop the node, as it would at each replay of a log entry.
