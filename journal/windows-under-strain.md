# Why windows tipped over, and what holds them up

**The problem.** With [windows](windows.md), `orm` held at 15,000 a second and had 28 to 40% refused at 25,000. We blamed the CPU. But it also had 25 to 33% refused on 14 machines that were a third busy, of which
two or three had noisy neighbours. And on 32 cores it was as bad at 20,000, with a quarter of the machine idle.

## How we knew

A trace of each pass and each step of the late clock, on 32 cores, showed stops that were reached 48 ms late at the median, and a quarter of the passes missing their window. There are three loops.

1. **Lateness spreads.** A site stood at its stop for the last of its partners' marks, and then held the clock for 10 ms. Each missed COMMIT made it stand again at the next turn. So every site ran as late as the worst.
2. **Work comes in bursts.** All eleven statements of every block ran between a mark and the end of the phase, and the cores had little to do before.
3. **A missed block was no longer counted.** It gave its pass up and ran on, beside the next window's 24.

`crates/simulator/examples/blocks.rs` now shows each alone. `--statement-us` and `--cores` make statements queue, and `--stalling` pauses whole ports for a third of the time. The runs below have seven ports of `dense`
(CNSHA, SGSIN, KRPUS, NLRTM, AEJEA, USLAX and BRSSZ), about 4,100 bookings and one seed. Near the edge a run either holds or tips, so only large differences count. They are of trial builds, with a switch for each part.

## What each change gains

| change | setting | without: p50/p90 in ms, refused | with |
| --- | --- | --- | --- |
| **A head start.** The pass comes before the mark, by 1.5 times what the statements take that need no window. | 83% of the cores | 366/2,703, 364 | 215/309, 2 |
| **Phases that stretch** by two steps | 94%, a sync of 4 ms | never, 2,355; 1,263 beyond the first three voyages | 855/never, 1,214; 391 |
| The same, chosen by the sites (`chooser/stretch.rs`) | two ports stall | 253/658, 44 | 271/399, none |
| **No standing for late marks,** for a block's first 600 ms, with the head start | two ports stall, no stretch | 405/never, 430 | 253/658, 44 |
| The same alone, where phases stretch | two ports stall | 277/410, none | 271/399, none |

These were not timed alone:

- A block that has missed its window counts among its node's passes, now 32, until its COMMIT.
- A second try always gets a window, ahead of its row's line. It used to ask for a lease unless it had missed one.
- A block whose window closed while it stood in line learns at its next turn that it has lost, without standing in line again.
- A row counts as crowded by the blocks that windows have closed on. The old count of 24 that wait is reached by any row with 100 bookings a second.
- A grant is hurried whenever another block is after the row.

## All together, as built

Seven of those ports as real processes on four cores of a shared machine, with `orm` at 3,000 a second. Each pair ran back to back, once. The newer build also has the shorter path for statements and the door of [overload](../docs/overload.md), and used up to 12% less CPU.

| | `5578debd`: p50/p99, refused, retries | `326d9564` |
| --- | --- | --- |
| as it is | 288/never, 53, 564 | 202/334, none, 1 |
| clients pause 2 ms | 480/never, 253, 1,506 | 253/933, none, 146 |
| busy columns | 86/317, none, 18 | 70/187, none, none |

In another run of the first line, a build with none of these changes had 214/533 and no refusal, so the machine's noise is as large as half that gain.

In the simulator it refuses 27 bookings at 83% of the cores and 10 where two ports stall, all on the first three voyages. **At 94% it refuses 1,878, and 790 of them on other voyages.** That is worse than the 1,106 and 246
of the build with a falling limit, which we gave up for what it did on 32 cores.

## On 32 cores

Single runs of `orm` on `dense`, of 6 s each. The second build still had the two parts that head the next list, and its host was noisy in some other runs of that batch. The invariants held.

| | bookings done a second | refused | retries | stops late by, p50/p90 | passes missed | copies' age, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 25,000, before | 4,960 | 12,020 | 6,376 | 48/123 ms | 29% | 403 ms |
| 25,000, after | 4,352 | 15,701 | 2,153 | 10/34 | 7% | 271 |
| 20,000, a head start alone | 4,247 | 7,817 | 5,245 | 53/129 | 26% | 358 |
| 20,000, after | 4,950 | 3,913 | 1,455 | 0/11 | 2% | 235 |
| 15,000, after, clients pause 2 ms | 3,420 | 4,613, of which 2,132 on the first voyage | 1,772 | 10/31 | 5% | 266 |

So the lateness no longer fed itself, but at 25,000 more were refused than before. We blamed the falling limit, and took it out.

That may have been hasty. A later build that still had it, with the round's other savings, then ran in turn with `5578debd` on a quiet host, three times each. At 25,000 it refused 16 to 21% against 43 to 45%,
and at 15,000 it had 197 to 200/332 to 335 with none refused. The build without the limit [did as well or better on 32 cores](all-the-changes-together.md). On separate machines it seemed to refuse more than the old one, but [on the same ones it does not](builds-on-the-same-machines.md). **The targets at 25,000 are missed.**

## What failed

- **A limit on a node's passes that falls** while blocks both miss and queue. In the simulator at 94% it cut the refusals from 2,355 to 1,519, but beside stretched phases only from 1,214 to 1,132. On 32 cores it fell to 16 while a fifth of the machine was idle,
  and to 8 without the stretch, which left 2,081 bookings a second. Most of a block's time there is not its own node's queue, so letting fewer in cures nothing. It is in the history.
- **Laying a hot row's turns out in time,** instead of counting them. It won one pair of runs (132 refused against 207), lost two (354 against 134, and 1,923 against 1,469), and drew one. It is in the history too.
- **A head start alone, on 32 cores.** It refused 12,333 against 12,020. Without standing for marks, it refused 16,954: more blocks missed, and their COMMITs still made the clocks stand. Four cores had shown neither, since seven ports have few slow ones.
- **The first head start missed 45% of its windows.** A request's kept run had left out the marks, and was used again at the next stop. The entry that brings a mark must also be hurried to the waiting nodes, since it has no answer for them.
- **Stretching for blocks that queue.** Longer phases bring larger bursts, so a hot row's turn went from 9 to 16 ms, and the stretch kept itself going: 337 refused against 36. So a block's time counts only up to what it takes without queueing.
- **That limit, by delay alone.** It nearly ended the retries (17 against 379), but left cores idle, and refused 209 cold bookings at the busiest nodes where there had been 5.
- **No gain:** counting the hold from when the stop was due; letting last tries go ahead of passes; allowing for a late site's longer window; exempting hot rows from the limit; keeping out every block that cannot end in time.

## What stands in the way

- **The hot row.** A turn is four round trips and a sync: 7 to 9 ms on real nodes with 85% of four cores in use, and 12 to 17 on 32. The hottest row needs under 7. Showing the next block a value that is not yet synced would save the sync,
  but [that showed commits that were lost](bugs/for_update_shows_commit_that_is_lost.md), so it stays out. What is left is to serve the row's holder before other statements.
- **A full machine still refuses far more than its excess:** nearly half of the bookings at 94%. A refusal costs three statements, and a lost try ten.
- **Last tries starve each other.** After one has held the clock, none may for four times as long, even one that would end in time. When clients suddenly slow down, that backlog takes seconds to drain.
- **Bookings that read a stalling port's hot row** can still be refused: 8 to 34 of about 150 in `hot_sessions/windows.rs`. Others are not.

Not built: asking about the row and not the site, which by our estimate takes 55 ms off the median and nothing off the refusals; a shorter fence for `mixed`; and deleting sparing, second tries' leases, `RowUses` and the approaches, which blocks without a partner still need.

## Checks

A pass that is given ahead has had its partners' word like any other, and `hot_sessions/windows.rs` catches the planted mistake `HeadStartWithoutQuestion`. Nothing else here bears on what is read: it only moves ticks and waits.
`verify --lanes on --counters 12` found no anomaly in 40 s of faults. Nothing counts how many of its blocks, or of the random seeds', went ahead or met a stretched phase.
