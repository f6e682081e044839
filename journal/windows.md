# Windows: a hot block waits before it reads

**The problem.** A booking sent by an ORM had 44% refused at peak, and 6 to 16% at 15,000 a second even on half-idle machines. It read a partner's exact row, waited at COMMIT for its turn, and lost. Its retry then held the
site's clock, which made every partner's turn late. [The earlier attempts](blocks-at-peak.md) blamed the CPU alone.

It now waits first. [The manual](../docs/transactions.md#windows) says what users see, and `crates/core/src/leader/commit/windows.rs` how it works.
**That ends the collapse while the machine has cores to spare. At 25,000 a second on 32 cores it has none, and the target is missed.**

## The floor

- **The wait.** With no trust in clocks, the question takes a link. The partner must get it before it moves to the stop that the block will read below, and such a stop comes once in two phases, of 96 ms each. Its mark takes
  another link. That is 180 ms on average on `dense`, with a p99 near 315, before the block's own 15.
- **So nearly every block must win its first try.** A retry starts the wait again, and by the rates at which their rows change, one booking in twenty would lose at COMMIT even on cold voyages. Hence all blocks of a busy shape wait, and not only those on hot rows.
- **The hot row.** A block has it for four round trips and a commit. The busiest needs ten such turns a phase. It can serve from its partners' marks until 10 ms past the phase, which is 60 to 80 ms. So a turn may take 6 to 8 ms.

## Options

| question | options | why this one |
| --- | --- | --- |
| Where does a block wait? | At its node, which needs no message; or **at the leader**. | Only the leader can ask the partner, and it sees all three nodes' blocks for a row. The first grants ride in the entry that brings the mark. It costs a request for each block. |
| How does COMMIT know that it is fresh? | The leader remembers, as for a lease; or **the block carries what was confirmed**. | Any later position is recent enough too. So it holds after a missed window and under a new leader, and a block that strays to another partner just asks at COMMIT. |
| How are the partner and the row known? | A rehearsal of an earlier block, as for sparing; or **a habit for each shape**. | A rehearsal is for one voyage and partner, so each of 26,000 pairs would have to lose twice at each node. A habit takes three blocks. |
| When does a block get its hot row? | From the start, or at the statement that shows it. **Both.** | The first in a window saves a request. The next three run their first seven statements meanwhile. |
| What does a block that missed its window do? | Ask for a lease; or **another window**. | A lease costs a rehearsal, and knows nothing of the time that is left. |
| How long may a client hold the clock? | 10 ms from any step; or **10 ms past its next stop**. | Others wait only for stops, and a quiet site takes one step a phase anyway. So a second try still wins for most slow clients. Last tries are not bound, but the clock then goes unheld for four times as long. |

## What each change gains

**In the simulator** (`examples/blocks.rs`: the three hottest voyages of `dense` at their peak rates, 6,406 bookings, free CPU). These are a fifth of the bookings, and the slowest. Times are p50/p90/p99 in ms.

| round trip; sync | windows, with the stops by load | and a search for near partners on both sides |
| --- | --- | --- |
| 0.3 ms; 2 ms | 194/278/337, 7 retries | 194/276/327, 7 retries |
| the same, `--locking` | 194/278/339, 6 retries | |
| 0.6 ms; 2.5 ms | 212/348/never, 80 refused | 208/313/870, 50 refused |
| 1 ms; 2.5 ms | 226/845/never, 463 refused | 226/792/never, 378 refused |

The second column also has the rest after last tries, which few of these blocks reach. Ordering by load was timed by itself only in a prototype, on six ports: 435 refusals became none.

**On 32 quiet cores,** with `dense`, 30,000 terminals and a plain build of `8aba68d6` with [one more fix](bugs/fence_ends_a_retrys_lease.md) and some counts added. Each line is one run of 7 s after 7. The invariants held in all.

| `orm`, unless named | booking p50, p99 | refused | bookings done a second | retries | cancellations' p99 | copies' age, p99 | CPU, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 15,000 a second | 203, 344 | 1 booking | 4,233 | 19 | 19 | 175 | 1,094 |
| 25,000, two runs | never | 40%, 28% | 4,196, 5,042 | 8,655, 7,822 | 122, 90 | 484, 358 | 1,064, 1,015 |
| busy columns | never | 33% | 4,733 | 7,631 | 98 | 453 | 1,029 |
| `locking` | never | 45% | 3,660 | 13,452 | 152 | 831 | 1,080 |
| clients pause 2 ms | never | 48% | 3,591 | 14,809 | 140 | 746 | 1,109 |
| 10 passes at a node, not 24 | never | 38% | 4,430 | 4,297 | 67 | 353 | 1,001 |
| 6 passes for a row, not 4 | never | 33% | 4,700 | 8,924 | 117 | 441 | 1,046 |
| a phase of 105 ms | never | 36% | 4,405 | 9,109 | 123 | 419 | 1,041 |
| every grant of a row hurried | never | 43% | 3,950 | 10,881 | 152 | 696 | 1,061 |
| the same, a leader that never dozes, and a phase of 100 | never | 32% | 4,754 | 7,992 | 102 | 380 | 1,046 |

No cancellation was refused in any. The last five differ by less than the two plain runs do, so none was kept, and a phase still has 20 ms of slack. Thirty would also add 9 ms to every median.

`workloads/hot-row`, which has no windows, did not suffer. On four single nodes of a busy machine, `block` with eight clients a port went from 126 to 232 changes a second, and `for-update` from 147 to 374. One client a port had 18 and 21, and 32 and 33.
Those are single runs, of builds that differ in much else.

**Not timed on a quiet machine:** any rate between 15,000 and 25,000; and `locking`, busy columns or a pause at a rate that fits. In the simulator's three ports, busy columns more than halve the median,
and clients that pause 2 ms get only the hot row's bookings refused, each try within a second.

## What limits it now

**The machine.** At 25,000 the servers take 23 cores, although a third of the bookings are refused, and the load generator took 3.6 more in [like runs](counters.md). The generator starts a tenth of its transactions 14 to 18 ms late. All sites' windows open in the same part of a phase, so that work comes in bursts.

| at the busiest port | 15,000 | 25,000 |
| --- | --- | --- |
| from a pass to its COMMIT, upper quartile | 14.5 ms | 65 to 109 |
| a turn at a hot row | 7.6 ms | 27 to 46 |
| passes that missed their window | 7 of 10,673 | 33 to 41% |
| a stop is reached late by | under 1 ms | 65 to 73 |

Lateness then feeds itself. A site stands for a far partner's mark, so it is late by that partner's lateness, plus the link, the two commits and a hold, less a phase. On the longest links that grows once the commits take over 11 ms.
And a late site's windows are only as long as the hold. Even the turn of 7.6 ms at 15,000 would be at the hottest row's limit at peak.

## What failed

- **Letting in no block that cannot end in time, on a loaded machine,** and not standing for late marks there. It is in the history, and was timed on a slice of six ports on six busy cores at 4,000 a second.
  In two pairs of runs it did 596 and 568 bookings a second, against 885 and 835, and no latency fell. The blocks were slow for want of cores, and not because of each other. A cold block that misses its window still commits at a later turn.
- **Taking a block with over 100 ms of client time for unsuited.** On a busy machine all are, so this would turn windows off just when they were needed. The bound is now 1 s.
- **Putting a pass at the back of its row's line.** Only the first 24 of a line take part, and retries that waited for other phases filled those. Passes now go ahead, and a retry for a row that cannot keep up is refused like the rest.

## Busy columns

`tidemark.busy_columns` is the narrower wait. The read keeps its exact summary for the read rule, and carries a second for the rule of freshness (`Summary::awaited`). So the core needed one line, and the sites cover that summary as they would any steady one.
It is a session's setting and not the cluster's, since only an application knows whether its clients carry numbers between ports.

## Checks

`hot_sessions/windows.rs` runs real sessions through seven kinds of fault, and checks each booking's two numbers for lost updates, cycles of two and stale reads. It catches three planted mistakes: a window with no question, a window that confirms
every copy, and a busy column that awaits no sell-out. The second needs a fast clock behind a slow link, since a later stop hides it otherwise.
`verify --lanes on --counters 12` found no anomaly in 40 s of faults, in which 667 blocks waited for a window. It now prints that count. **The random seeds do not count theirs,** and have no stops in another order than the plan's.

## Next

[The second and third are built](windows-under-strain.md).

1. **CPU.** A block costs about 1,000 µs for each transaction of the mix, and needs about 800 to leave the machine a fifth idle. Windows' own part is a request, a second run of the first statement, and for a crowded row a replay at both the leader and the node.
2. **Let the phase follow the load.** On the saturated slice a phase of 120 ms did 1,015 bookings a second against 885 and 835, and only three voyages had any refused. That is one run. The chooser would have to move all sites together.
3. **Give the pass just before the mark is due,** so that the first four statements overlap the link. That adds about 8 ms to every window, and takes as much off the median.
4. **Ask about the row, and not the site.** A partner's answer now counts all its writes. If it named its place in its stream, a block on a cold row would need no later stop, and its median would be about 110 ms.
5. **Give passes to blocks that read no partner,** and to those in one lane. Only then can sparing, second tries' leases, `RowUses` and the approaches go: groups' rows and a site's own hot rows still use them all.
   So far windows have replaced only the rules for overdue clocks and backlogs.
