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
that would commit, the block gets a lease instead (`leader/commit/leases.rs`). `FOR UPDATE` sends its calls so far in the same way.

- **The site's own writers wait for a lease**, which they did not for `FOR UPDATE` before. Otherwise a cancellation could beat any retry.
- **A block that waits for a turn lets others pass it.** Bookings of one voyage read different partners, and so need different phases.
- **The chooser counts what leases cost the tides.** At 5,000 a second with one lane, cancellations had a p99 of 152 ms and `orm` had
  262. With two, those were 8 and 161. But the period then fell back, so lanes seemed useless and went off again every 10 s.

## Three ways compared

- **The retry asks** for its lease at its first statement. This is the design above.
- **The loser waits.** The block that lost gets the lease before it is told of its `40001`, so that the retry can begin at once. It was built
  in `7f7dbc1`, and removed in `a649254`.
- **The first try is spared.** A node remembers which blocks keep losing, by their first statement and its parameters, and has the next few
  ask for a lease at once (`session/src/forecast.rs`). A block that waited only at the hot row would already have been shown plans that may
  change meanwhile.

Single runs on 8 cores, with one node a site. The last two rows are blocks on one group's row, with 8 clients at each of four ports.

| | the retry asks | the loser waits | the retry asks, and first tries are spared |
| --- | --- | --- | --- |
| `orm` at 4,000 a second: booking p99 in ms; retries in 10 s | 190; 1,800 | 193; 1,872 | 189; 1,325 |
| commits a second, retrying at once; the slowest port's commits in 5 s | 386; 81 | 120; 83 | 429; 311 |
| the same, pausing 30 ms before each try | 68; 88 | 10; 26 | 160; 200 |

With prompt clients under freight the first two cannot be told apart. But a loser's lease runs while its client backs off, which most
clients do, and the whole queue waits with it. So the retry asks. Sparing is kept as well. It leaves freight's p99 alone, since that comes from
rows too cool to be learnt, but it saves a quarter of the retries and makes a hot row much fairer.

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

## The bound on tries

After the heal of every seed that has SQL clients, they all send blocks on the same few rows, beside writers in one piece
(`simulator/src/sql/contest.rs`). None may need more than three tries. At first a quarter of those seeds failed, for these reasons:

- A COMMIT whose replay moved to another thread, or had to be staged, gave up its lease. And writers that ran there ignored leases.
- A block that was spared on another block's rehearsal, and failed early, kept that rehearsal for its retries.

Reading the code showed two more faults: a writer waited behind the whole queue and then broke into a lease, and a retry that sold a voyage
out got no fence on the summary.

Four of 64,000 seeds still failed, all with a budget so small that every COMMIT was replayed on another thread. Such seeds were exempted
for a while, which was wrong: a real block that is merely long takes the same path. There were these causes.

- **A long COMMIT read past its lease.** Its first run was optimistic, and so read the newest version of a copy, which is above the clock that
  the lease holds still. Or it waited for its share of the site until the lease was over. Now it has the site to itself at once. The others
  keep their four fifths of the time, since the next long retry gets its lease only when that has been made up.
- **A lease ran out while its COMMIT was at the leader**, behind a long run. That time no longer counts.
- **A writer's patience ran out while it waited for something else**, and it then broke into a lease. It now gives way to up to three more
  leases of blocks that have lost twice. Giving way without limit would let slow clients hold a writer until its deadline.
- **A standing fence was postponed during a lease.** It now stays for a block's last try.
- **A retry that was refused its turn forgot that it writes**, if it then failed at a read. Its next tries asked for no lease.

With that budget forced, 3 of 1,500 seeds failed before, and none after the first three changes. Of 6,000 runs of the contest alone, 6 failed
before and 2 after those three, which showed the last two causes. With all five, none failed.

Two kinds of try are not counted, and `docs/sql.md` says so: one that the leader refused its turn, and one during which its session or its
site's leader waited for memory. Both are needed. Without the first, 13 of 600 contests failed, and the six that we read allowed only 500 ms
in a queue. Without the second, 160 of 600 failed with pools of 2,000 bytes. At first all seeds with such pools were exempt, which is half of them.

## Near full CPU

With `orm` at 6,000 a second on 8 cores, we added 16 busy loops for 1.5 s. `8cb1c46` had not recovered 10 s later: it completed 5,082 a second
and refused 150. Now it completes 5,912 and refuses none, with a booking p99 of 4.8 s for that window. Offered 10,000, which this machine
cannot do in any stepwise style, it completes 6,250 to 6,600 with `orm`, against 7,250 with `careful`.

A hot row serves one lease at a time, and a lease lasts a dozen round trips to the client. Those took 11 ms in all at a steady load, and 50 to
190 while the machine was saturated. The row then falls behind, and its queue takes up the port's terminals until the machine has room again.
These changes were made for it, and were not measured one by one:

- **Lanes went off under congestion.** The chooser counted failed COMMITs as a common kind of transaction that writes nothing and is slower with
  two lanes. With one lane, each site's leases add to the round, and clocks fell a second behind.
- **Every block in a queue ran again at every turn.** Now only the first twelve do.
- **A retry that had outlasted its lease kept the row** while its COMMIT waited for another turn, only to lose. It now gives way, and its next
  lease may last 300 ms.

These did not help, and were taken out again:

| attempt | result |
| --- | --- |
| A late clock that is behind jumps to the latest stop of the right order | 4,891 a second against 10,348. Sites landed in different phases, and waited for each other in chains. |
| Leases may hold a late clock for 150 or 300 ms instead of 50 | No clear gain, and four to eight times the refusals. |
| New blocks wait while a lease is open at their node | Leases were no shorter. |
| A statement that has long waited for a copy tries again less often | 6,247 a second against 6,280. |

For a while we took the load generator's limit for the servers': one worker sent all the statements of 8,000 transactions a second. It
now takes more for these styles.

## Replans beside these styles

While turns are in demand, late clocks move only from stop to stop. Early commits were made at those same stops, and their answers wait until the
present is just past them, which then took a whole phase: replans had a p99 of 423 ms beside `orm`, against 330 beside functions. Letting late
clocks keep time between turns gave 418, and took the bookings' from 188 to 333. Early stops now come 3 ms before the late ones, which gave 331.
[past-runs.md](past-runs.md#bookings-sent-a-statement-at-a-time) has all three styles with three nodes a site.

## Left

A retry with other rows than the try before it is not covered, and one on another node's connection is not recognised. A hot row could serve
about twice as many retries if a lease excluded others only from the statement that reads that row. [Free rows](free-rows.md) has what has
since been done for `FOR UPDATE` and compare-and-set.
