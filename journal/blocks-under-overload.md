# Blocks under overload

**The problem.** [Bookings from an ORM fill the machine at peak](blocks-at-peak.md). Past that point they did not just slow down. Their p99 grew by nearly a second each second, until waiting blocks had
all 30,000 terminals and quotes took seconds too. Refusals came after 5 to 13 s. **Now they come after about 2 s, where blocks alone are too many. No target is met,** and twice the load still queues for seconds.

## The feedback

Copies were 1.2 to 2.5 s old in every collapsed run, and a block retried only once or twice. So the time went into waiting for clocks. We found four loops by reading the code with that in mind.

1. **Leases put the late clock behind.** With round trips of several ms, a stop is held for 100 to 300 ms, and stops come every 96. Nothing limited that but the 600 ms after which a clock no longer waits for marks,
   and it granted leases even then. A block waits out that lag three times: for the partner's row, at COMMIT, and for its retry's turn.
2. **No line was long enough to refuse anyone.** Dozens of rows fall behind together, and most of their blocks wait for the clock and not for each other.
3. **Sparing switched itself off.** A spared block that found its slot taken after over 300 ms paused its kind for 10 s. And while the one block that tried without a lease took a second to lose, so did all behind it.
4. **Waiting reads ran again every 50 ms,** and there were thousands.

## What was changed

Two changes are merged, for the first two loops. Neither touches what COMMIT checks.

- A late clock that leases have put 250 ms in **arrears** catches up before it grants another (`leases.rs`). No test guards this yet.
- In a **glut** of waiting blocks, those that have waited 0.5 s are refused (`glut.rs`).

The rest is commit `f0c746ee`, which passes the simulator's tests but **is not merged**. Side by side it did no better than those two, and in one run on `dense` `careful` did much worse with it.

- A block that has its turn **goes first** on its client thread.
- A node learns which parameters do not bear on a block's rows. So the bookings of one voyage are **one kind** and not 13.
- Sparing goes on while most of a kind write, and while one tries without.
- New blocks are shed four times as often as other transactions.
- Eight retries may approach a row, where four can.
- A request for a turn keeps the run that found its rows, and a read that has waited long runs again every 150 ms. Neither was measured by itself.

## Side by side

Three clusters ran at once on the same 16 cores of a crowded machine, so they met the same noise. Each had six ports of `dense`, with one node a port and 6,000 terminals. All are `fca209bc`, which has switches.
Its smaller changes had none, and it lacks the cure for starving below. So **the merged code itself has not been timed.** Each is one run of 6 s, and times are p99s in ms.

| offered a second | | done | bookings | their p99, of those answered | refused | quotes | copies' age |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `orm`, 4,500 | neither | 3,997 | 799 | 12,657 | 865 | 819 | 1,272 |
| | **the two** | 4,266 | 998 | 2,277 | 2,277 | 342 | 835 |
| | all | 4,172 | 941 | 1,912 | 2,204 | 271 | 757 |
| `careful`, 4,500 | neither | 4,442 | 1,234 | 1,426 | 0 | 265 | 726 |
| | **the two** | 4,475 | 1,260 | 873 | 0 | 170 | 501 |
| | all | 4,697 | 1,383 | 1,227 | 0 | 145 | 452 |
| `careful`, 6,500 | neither | 6,493 | 1,854 | 2,417 | 0 | 357 | 897 |
| | **the two** | 6,666 | 1,932 | 2,023 | 386 | 264 | 503 |
| | all | 6,558 | 1,911 | 1,742 | 145 | 261 | 557 |

The price is in the last rows: some blocks are refused that would have been served after seconds. On 8 cores, `careful` collapsed in all three, with p99s of 10 to 18 s.

## The targets, and what limits each

`dense` on a machine with 32 cores, in single runs of 4 s with plain builds. Its host kept the cores waiting for 0.4 to 1.8 core-seconds each second. "All" is `f0c746ee`, which also has other work since `d253b174`.

| 25,000 a second | target | `d253b174` | all | the limit |
| --- | --- | --- | --- | --- |
| `careful` | 25 | 1,846; 51 to 73 on a calm host | never; 21,062 done | One booking in ten retries, so the p99 has 22 round trips and three syncs. That needs round trips of 0.6 ms, at 80% of the machine. |
| `orm` | 250 | never; 18,569 done, answered in 11,379 | never; 20,848 done, answered in 2,146 | All 25,000 would take about 30 cores, and the hot row needs round trips under 1 ms. With free CPU and 0.7 ms, the three hottest voyages have 283. |
| `locking` | 250 | [never](blocks-at-peak.md#the-second-attempt) | never; 20,793 done, answered in 1,679 | The same. |
| `wide` | 300 | | 522 | With one lane, the chain of clocks is 341 long, and [free CPU gives 373](turns.md). Nothing was tried. |
| `mixed`, plain bookings | 20 | | 72 | A booking that also replans fences its plan for a link. We reckon that 6% of plain bookings meet such a fence, so their p99 is a long link: 75. Nothing was tried. |
| `mixed`, replans | 450 and the holders | | 1,485, and 8 `55T02` in the mix | Not traced. |
| `exact` | 156 | | 160 | Free CPU gives 153. |

`orm` refused 3,346 even at 15,000 a second there. At 10,000 its p99 was 162 to 211, in single seconds.

| mark | figure, with all the changes | |
| --- | --- | --- |
| At twice its capacity it does 90% of its best. | `orm` at 50,000: 24,223, with 3,213 bookings against 3,373 at 15,000. `careful` at 55,000: 22,482, with 4,988 bookings against the 6,805 of `d253b174`. | Met for the whole mix, but not in `careful`'s bookings. |
| It answers or refuses within a second. | 6 to 8 s, counted from when a transaction was due. | **Missed.** 4.7 to 5.7 s of that were in the driver, which lacked terminals or CPU. Only strict shedding helped, below. |
| It is well 3 s after a surge. | `orm` at 10,000, with four times that for 4 s: a p99 of 5,399 in the third second after, 791 in the fourth and 166 in the sixth. | **Missed.** |
| One lane does not tip over. | `wide` reached 2,793 while it warmed up, and was back at 518 four seconds later. `mixed` on `d253b174` kept up while its cores waited 7 core-seconds each second, but refused 2,346 in 5 s. | The feedback of blocks in two lanes is above. No workload has wide reads in blocks, and the three regimes were not compared. |
| Wide writes, and hostages. | Not run again: see [the last figures](blocks-at-peak.md#the-second-attempt), and [long writes](long-writes-and-hostages.md). | A deep tree, a mass delete, an index build, a load and a backup have no figure here. |

## Each by itself

Six ports of `dense` with one node each, 6,000 terminals and the driver, all on four cores of a crowded machine, with `--style orm`. Each is one run of 6 s, from one build with switches, one after another. The machine's load varied so much that even large differences are in doubt:
later, when it was busier, all the changes did only 4,834 at 9,000.
Times are p99s in ms.

| offered a second | | done | bookings | refusals took | answered bookings took | copies' age | `55T02` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9,000 | `d253b174` | 3,161 | 738 | 14,533 | 16,540 | 1,307 | 437 |
| | **all but the shedding** | **7,957** | **1,438** | **1,811** | **1,345** | 813 | 0 |
| | without the limit on arrears | 5,270 | 795 | 4,256 | 5,063 | 1,015 | 236 |
| | without going first | 7,161 | 1,152 | 2,806 | 2,902 | 889 | 209 |
| | with strict shedding | 3,701 | 817 | 925 | 3,158 | 813 | 0 |
| | with that, of blocks only | 7,318 | 838 | 857 | 1,191 | 658 | 0 |
| 16,000 | all but the shedding | 5,825 | 748 | 4,049 | 5,079 | 935 | 333 |
| | shedding only blocks | 11,116 | 664 | 6,509 | 6,775 | 930 | 257 |

The last pair is why that commit sheds blocks first. A node whose clients send no blocks must still shed, so it became a factor.

**One kind for each voyage** took the retries from 0.24 a booking to 0.14, on four ports at 2,000 a second. Sparing sooner and for longer took them to 0.09. Of that, the commit has only the longer memory, since a single loss says little.

**Approaching.** In the simulator's `blocks` example, with round trips of 1.3 ms, four places gave a p99 of 980 ms, eight 601 and twelve 583. An approach has twice the round trips of a turn, and a quarter end at a slot that is taken.

## What failed

- **A glut that counted only the blocks in lines** changed nothing on `dense`: at 25,000 a second, refusals took 6.4 s where they had taken 6.9. That is how we found the first loop.
- **Strict shedding.** Once the leader had refused a turn, the node kept its queue under 0.5 ms. We expected short round trips to bring the hot rows back. On a shared machine the wait is for a core, so the node
  refused more and more and gained little. It cost 40% of the bookings in the table above. This also settles the trial `cadcaf44`.
- **The limit on arrears starved some blocks at first.** The second of a pair of stops is always the later, and one simulated run never ended. A last try is now exempt, and a long wait doubles the limit.
- **Putting the busiest ports in the middle of the stops,** where both phases serve them. In the simulator two rotations gave 713 and 932 against 980, and with eight places 551 against 601. Not kept.
- **Deferring a row from the first in line** gave 986 against 713. **No longer hold for a row with a backlog** gave 119 refusals.
- **Handing every turn over ahead of the log** showed no gain for `careful`, in one run on the six ports.
- **Shares of the cores** were suspected of starving the busiest port. On equally noisy runs of `dense`, `orm` did 10,526 with them and 11,621 without, and collapsed in both.

## Where a block's CPU goes

From call stacks of `d253b174` on four ports, as shares of the servers' samples. No function outside the kernel has over 2%.

| | |
| --- | --- |
| client threads: sending, receiving and sleeping | 21% |
| running blocks' statements there | 9% |
| quotes | 6% |
| the rest of the sessions | 19% |
| leaders' runs and replays, of all kinds | 10% |
| the rest of the core threads | 23% |
| log threads | 11% |

So a shorter path for a block's statements would save a percent or two, and was not built. Only fewer round trips save much, which means fewer retries.
