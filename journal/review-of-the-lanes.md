# A review of where SQL meets the lanes

We read the compiler's summaries, the runs, the late lane and the sessions for a wrong answer or a lost write, and found
neither. We also ran bulk writes, DDL, backups, comparisons and faults on four sites with lanes on, beside steady bookings.
The machine was busy, so the times here are rough.

## The time ran away when the lead was at its longest

Two changes were each right alone. A leader moves the sites' time forward if its early clock is further ahead than the longest
lead, since only a wrong wall clock could have put it there. And a free early clock goes to the end of each step as the step
begins. With the lead at its cap, as beside a slow site, every step then pushed the time, and the time pushed the next step.
Three of CI's seeds showed it as overstated lag; in a script the time gained an hour in eight seconds. The bound now allows for a step.

## A long transaction never got its turn

`INSERT ... SELECT sum(free) FROM sailings`, over 60,000 rows of three sites, got `57014` every time. One that also wrote
early rows kept its fence up meanwhile, and held other bookings for 2 s.

Its optimistic run always conflicted, so it ran with the site to itself. That run found that it needed a turn. When the turn
came it was too soon for it to have the site again, so it gave the turn up, and its next run needed another.

| option | why not, or why |
| --- | --- |
| Hold the late clock until it may run | Early answers and other sites' turns would wait for four times its length. |
| Get the turn before the first exclusive run | Only a run says which partners and fences it needs. |
| **Let it have the site once more, when it lacks nothing** | The pause afterwards counts both runs, so others keep their four fifths. |

The same statements now take 0.18 to 0.37 s, and no booking beside them took over 0.18 s.

## A prepared statement stayed a write for good

A session remembers that a prepared statement needs the leader, for as long as the node's schema is the same object. But a
change arrives ahead of the site's present: by the lead, or whenever a slow site holds the clock. A call in between saw the old
function, and filed its finding under the new schema. If the new function only read, it still went to the leader, which refuses
to read report copies. A finding is now remembered only if it was made at or after the newest change that the node has.

## Dropped tables stayed in the choice of lanes

A table that nobody has written lately keeps its lane, and that included dropped tables and indexes. The list grew, and so did
every site's promises. At 64 entries the chooser drops the lowest ids, which may be the busiest tables. The chooser now removes
dropped tables at each look, with or without traffic.

## `SELECT many() LIMIT 1` wrote four rows, and PostgreSQL one

In a select list, PostgreSQL runs a SQL function's query only as far as its rows are wanted. To do the same we would have to
interleave two statements, and our snapshots form a stack. Refusing every such function that can write would also refuse plain
`SELECT many()`, which is right as it is. So the statement gets `0A000` only if the function has written and the query then stops early.

## 1,400 MiB to compile one statement

The promised 100,000 rows, as one `INSERT ... VALUES` with ten literals in each, took 886 MiB, nearly all of it tokens and the
parser's tree. So every node had to allow that. Such a statement is now parsed 32 KiB at a time (`sql/src/syntax/long_insert.rs`),
and the whole node peaked at 226 MiB. The limit is now the same as for a transaction. The price is that other forms, such as
`FROM (VALUES ...)` with a million literals, get `54000` on a node with less than about 2.5 GiB.

## Left as it is

- A new index on a late table starts in the early lane. Until the chooser moves it, a few seconds later, that table's writes
  need a fence. Bookings took up to 0.55 s then. (Since mended: an index that the choice does not list yet goes by the tables that it is written with.)
- `SELECT ... FOR UPDATE` on an early row and its COMMIT each wait for the lead. Such a block took 0.57 s, against 0.01 s on a late row.
