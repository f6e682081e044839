# Making the retry of a block win

An ORM sends a booking as BEGIN, some SELECTs, some writes and COMMIT. Its snapshot has a partner's row as it was a link ago, and
COMMIT replays it at a position where that copy is complete. On a hot voyage the row has nearly always changed by then, and the next try
is no better off. Lanes did not help with that: they made `careful` bookings local, and left `orm` and `locking` as they were.

Unless a figure says otherwise, it is from one run of 10 s with pgbench, on the 14 ports of `cluster.toml` with **one node each** and a million
records. Servers and clients shared 8 cores, which 5,000 transactions a second nearly fill. Times include retries.

| booking p99 in ms, and retries for each retried booking | `careful` | `orm` | `locking` |
| --- | --- | --- | --- |
| `6632af8` (a release build), 3,000 a second | 233; 1.4 | 5,396; 7.3 | 6,562; 1.7 |
| lanes (`5985df3`), 3,000 a second | 8; 1.0 | 5,110; 7.4 | 4,687; 2.0 |
| leases, 3,000 a second | 8; 1.0 | 211; 1.0 | 184; 1.0 |
| leases, 5,000 a second | 11; 1.0 | 176; 1.0 | 166; 1.0 |

In the first two rows, 0.6 to 0.8% of `orm` and `locking` bookings never finished. With leases every retry committed at once.
Beside those two at 5,000 a second, cancellations had a p99 of 13 ms. Replans and leases had 437 to 524 ms, which misses their target of 400.

## The design

The wait for other sites moves from after the reads to before them. The session keeps the failed block's calls, and the retry's first
statement sends them to the leader, which runs them without effect. That shows what the block reads and writes, summaries and ranges
included, and the ordinary code then finds it the fences, tide or turn that a transaction in one piece would need. At the moment when
that would commit, the block gets a lease instead (`leader/leases.rs`). `FOR UPDATE` sends its calls so far in the same way.

- **The site's own writers wait for a lease**, which they did not for `FOR UPDATE` before. Otherwise a cancellation could beat any retry.
- **A block that waits for a turn lets others pass it.** Bookings of one voyage read different partners, and so need different phases.
- **The chooser counts what leases cost the tides.** At 5,000 a second with one lane, cancellations had a p99 of 152 ms and `orm` had
  262. With two, those were 8 and 161. But the period then fell back, so lanes seemed useless and went off again every 10 s.

Two other ways were considered and **not built**. A COMMIT that has lost could keep its turn for the retry. That saves one wait, but
holds the clock for clients that back off or never return. Or a statement that reads a hot row could wait for a turn before its first
try. But by then the block has been shown hot plans, which often change during that wait.

## What went wrong

- **At first every request for a lease stayed in the late lane**, behind a late fence if its rows were early. When lanes went off under
  `locking`, that described every booking. Those fences held the tides, and 902 transactions were refused in 18 s. Now only a retry does
  that, and only while lanes are wanted.
- **A slow client was given no help**, from 150 ms on, since it would outlast its lease. But on a busy node every client seems slow, and retries that
  do not queue make it busier. After 2 s of competing load at 3,500 a second, the backlog grew until the run ended, with 21,653 retries. With the limit
  at a second it was gone 2 s later, with 3,218. At 5,000 a second these 8 cores recovered in neither case.
- **One port got 29 turns where the others got 600**, on a group's row. Blocks in a queue reach the fences one at a time, so a slow queue
  seemed to have no collisions, and never got a standing fence. Having queued now counts as one.
- **A lease of 20 ms seemed too short after a turn.** A COMMIT that misses it keeps its rows for a phase or two. With 100 ms, `locking` went
  from about 750 ms to 200 to 260 under `tidemark bench`. But later runs on a full machine gave up to 1,300, so some of that may be noise.

## Other hot rows

Commits a second in runs of 5 s, and in brackets the commits of the slowest and the fastest port.

| | lanes (`5985df3`) | leases |
| --- | --- | --- |
| [One group row](hot-group-rows.md), 8 clients at each of four ports, `FOR UPDATE` | 195 (251, 293) | 452 (543, 659) |
| the same with a plain SELECT | 46 (0, 247) | 458 (555, 730) |
| 2 clients at each port beside freight at 3,000 a second, `FOR UPDATE` | 4 (7, 9) | 326 (383, 481) |
| the same with a plain SELECT | 3 (0, 12) | 47 (32, 116) |
| Two sites 100 ms apart, 32 clients read the other's row and lock their own: the lower site, and then the upper | 741, 37 | 680, 563 |

## Left

A retry on another connection, or with other rows, is not recognised or not covered. A retry that sells out gets no fence on the summary with its
lease. A first `FOR UPDATE` on an early row gets a place but no lease while there are two lanes. A compare-and-set outside a block gets no `40001`, and
so no help. An uncontended `FOR UPDATE` still costs an entry in the log, and the next in line waits for the last one's sync.
