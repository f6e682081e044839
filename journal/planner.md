# Planning by cost, without widening what a booking reads

**The problem.** On 500,000 bookings, seven common screen queries took 1,300 to 14,000 times as long as on PostgreSQL 15. The planner had no statistics, so of two indexes that fitted it took the older, and of two tables the one written first.
It planned each subquery before it had seen the query around it, and then repeated a few written terms inside. A correlated `EXISTS` without an index was quadratic.

Three things make this harder than in PostgreSQL:

1. A block's statements run on the client's node, and again at the leader, and every answer must be the same. Two plans give unordered rows in different orders.
2. What a statement reads decides whom it waits for and conflicts with. A hash join over a table of 100 rows is quicker than ten seeks, and makes a booking conflict with every write to that table.
3. No site has all the rows, and a change of the catalog needs a majority of the sites.

## Where statistics come from

| option | why not |
| --- | --- |
| Rows of the catalog, written by a background `ANALYZE` | Every node would plan alike. But each refresh is a Paxos round among the sites, it stops while a majority is away, and one port's values (common names, bounds) would be copied to ports that may not hold its rows. |
| RocksDB's estimates of sizes | They give bytes and not rows, know nothing of what is not written back yet, and the simulator's store has none. |
| Counting the index range at each compilation, as MySQL does | About 30 seeks for a wide range, on each statement with new literals, where the whole query should take 200 µs. It says nothing of joins. |
| **A sample for each node, by cutting ranges of keys in half** | Chosen. |

The sample needs only seeks, so it works on every store and repeats in the simulator. It counts the rows too (Knuth's estimator, with a population of 80 ranges in place of one path, since a single outlying key halves a single path's chance of seeing the table).
Terms with constants are tried on the sampled rows. For the others the sample gives the chance that two rows are equal in a column, which is what a join needs, and which a few hundred rows show far better than they show the number of distinct values.

**When to sample again.** No node has a cheap count of a table's changes: the feed's numbers take a seek for each owner. So a sample wears out by the work of the plans that rest on it. That bounds sampling to a quarter of the work while a table's size moves, and to 0.4% once it has settled.
A plan that has gone bad is slow, so it replaces itself after a run or a few. The price is that one run.

## Replays

| option | why not |
| --- | --- |
| Coarse statistics, so that nodes mostly agree | At a boundary they disagree for as long as both samples last, and every retry of the block fails. |
| Compare answers as sets | `LIMIT` without a total order, ties, `string_agg` and sums of floats still differ. |
| Send the plan | A plan has no encoding, and would be a large format to keep. |
| **Send the planner's inputs** | Chosen. |

Every number that the planner takes from a sample is rounded to a sixth of a doubling, and so is one byte. The bytes go with the call, and the leader plans from those. A point read has none, and a join of four has about twenty.
This gave the test for free: random bytes lead to any plan that some data could. `random_plans.rs` runs each random query under six of them against PostgreSQL, and once more on an engine that knows nothing of the data, which must give the same order.

## Handicaps

Costs alone would widen reads for gains of microseconds. So a wider plan must win by a margin: 2 ms to hash what could be sought, 10 ms to scan in place of an index or to give up summaries, and 10 s to read owners that another plan names.
A booking never comes near those. Sources with at most one row go first without any estimate, so the freight functions ask no questions and their plans never wear out.

## Views that hide rows

The first version flattened every simple view, as PostgreSQL does unless it is a `security_barrier`. That was a leak: a role that is granted a view and not its table could write `WHERE secret::int = 0`, have that tested before the view's join, and read a hidden value in the error.
Until then every view had been a barrier by accident. So a view that filters or joins stays one, for every condition that can fail or call something. Plans are shared between roles, so this holds for all of them. It costs speed only where such a condition meets `ORDER BY ... LIMIT`.

## One mechanism in place of three

- The written terms that were repeated inside subqueries, and the terms that were moved in for volatile outputs, became one pass over the compiled query. A subquery now waits unplanned for the query around it.
- The sorted rows that a correlated subquery kept became a hash join whose table outlives the run. It works for tables too, which gives semi-joins and anti-joins. It reads the source directly for as many runs as would cost what the table does, so a subquery that stops at its first row never pays for a large table in vain.
- Summaries and decoded columns came from counting references while names were resolved, and every rewrite had to keep that count right. They now come from a walk over the finished plan.

## What it gained

500,000 bookings on one node beside PostgreSQL 15, in ms. "Before" is a release build on four nearly idle cores. "After" is the slower development build (no LTO, assertions on) on a machine with three runnable threads for each core, and PostgreSQL's column is from that same run. So only the orders of magnitude count, and the constant factors have not been measured fairly.

| case | before | after | PostgreSQL | what did it |
| --- | --- | --- | --- | --- |
| customer AND status | 3,762 | 0.43 | 0.18 | statistics |
| an hour AND status | 697 | 0.11 | 0.05 | statistics, and entries without their rows |
| newest 50 of a status | 747 | 0.26 | 0.18 | costs under a limit |
| newest 50, joined | 1,119 | 0.10 | 0.19 | an order through a join |
| a WITH narrowed outside | 512 | 0.12 | 0.05 | flattening |
| key OR customer | 416 | 0.43 | 0.15 | a way for each arm |
| join by name, written the unlucky way | 823 | 19 | 2.4 | the order of the join |
| NOT EXISTS without an index | over 15,000 | 541 | 90 | a kept hash table |
| EXISTS where two indexes fit | 9,724 | 33 | 33 | statistics |
| a month's sum, by an index on the time | 180 | 49 | 9.1 | reading neighbouring rows as a range |
| a moving sum of 1,000 rows | 931 | 100 | 46 | merging accumulators |
| GROUP BY with 500,000 groups | refused | 3,104 | 1,110 | [spilling](spilling.md) |
| COPY TO of 2 million rows | refused | 2,969 | 1,139 | spilling |

**What it did not gain** ([later work](long-scans.md) has). A scan still costs about 0.4 µs a row against PostgreSQL's 0.05, which keeps most reports at 3 to 8 times its time. The profile is flat: two allocations a row, and a page that is copied at each of three layers.
`DELETE` (29 times) and `CREATE INDEX` (38 times) look each key up before they write it, and an index is built in paced transactions. Sorting a delete's entries and passing the row cache by were not timed by themselves.

## A queue's head

The store remembers ranges whose rows have all been deleted (`store/src/state/gaps.rs`), and a write cuts them. A scan then passes such a range in one step, and still counts it as read, up to its newest deletion.
Behind 10,000 deletions the head takes 0.04 ms, as on PostgreSQL, where it took 7. Behind 100,000, the first query still took 342 ms: it has to find the range, and no range is used while the large update that made it is being installed.
Hiding the deletions inside the store's scan was rejected, since a version in memory may be older than the deletion that hides it. The simulator's store has no gaps, so they are tested only against the store's own versions.
