# Keeping a hot row busy

**The problem.** `orm` at 25,000 a second had 8 to 13% refused. [The hottest row](what-refuses-a-block.md) needs 142 blocks a second, served 40 to 60, and was idle for 40% of the time.
This page is about the leader's scheduling. A trial build traced every request, pass, grant and step of the clock, in the simulator and on real nodes alike.

## The limit

About 105 of those 142 blocks write the row, which is ten turns in a phase of 96 ms. A block can start only when its partner's mark has come, and that is 40 to 50 ms into the phase for most partners.
So a site that leaves its stop on time has about 55 ms for ten turns. A site that is late loses nothing by it, since the next marks are there when it arrives. It could use the whole phase, and a turn could take 9 ms.
But what one site of a pair gains, the other loses: their two windows add up to two phases less two links. So only a few sites may be late.

## Why the row was idle

1. **A block that went ahead of its marks had the row meanwhile,** or one of its four passes. Marks are often late, so blocks whose marks had come waited behind it. From a pass to the row took 23 to 58 ms, where the statements take 10.
2. **Every site left its stop at the same time,** and then waited a link.
3. **The next grant could miss the COMMIT's entry.** It took its place among hundreds of woken requests, and a poll ends after half a millisecond.

## What was changed

| change | where |
| --- | --- |
| A block with a rival for its row, or on its second try, gets no head start. So a row's passes are only counted, and `row_turns.rs` with its layout of turns is deleted. | `windows.rs` |
| The clock waits for blocks that are at work, for up to 50 ms past its next stop. That is earned by blocks that commit, so a quiet site and a client that pauses still get 10. | `overrun.rs` |
| A freed row goes to its waiting writers and then to its next holder, before all else and in the same poll. | `waiting.rs` |
| A block that cannot end in time waits for the next window, having read nothing, unless no window would be long enough. | `windows.rs` |
| A hot row's blocks need no room at their nodes, and none has the row before it needs it. Blocks that wait for marks keep no others out. | `windows.rs` |
| A node's limit starts at 16 passes, and grows only for blocks that a window has closed on. | `pass_limit.rs` |
| A block misses only one turn for late marks, while its site has time. One that is left behind at a hot row never makes the clock stand. | `scheduler/windows.rs` |

## What each gains

**In the simulator:** `examples/blocks.rs` with the three hottest voyages of `dense`, about 4,750 bookings, free CPU, one seed, and trial builds. The old code served 48 blocks a second there, and 45 on real nodes.

| | refused, with a turn of 9.7 ms | of 6.8 | p50/p99 there, in ms | the hottest row serves |
| --- | --- | --- | --- | --- |
| as it was | 953 | 288 | 227/never | 48; 91 |
| only the grant in the same poll | 937 | | | 50 |
| only that and a wait of 50 ms, with standing for marks | 1,076 | | | 50 |
| no head start for rivals, and a wait of 30 | | 70 | 209/never | 107 |
| and of 40 | | 12 | 204/771 | 123 |
| **and of 50** | 368 | **none** | **201/347** | 74; all |
| and of 70 | | none | 198/340 | all |

So the longer wait gains nothing until the head start has gone. The third cause hardly shows with free CPU. On 32 cores at 21,000 a second, the gap from COMMIT to the next grant went from 1.1 ms to under 0.1.

**On 32 cores,** `orm` with 2 million rows, in single runs of 5 s after 7. These first runs had a trial of the first four changes, and nodes that still kept to shares of the cores.

| | offered | refused | retries | p50/p90 |
| --- | --- | --- | --- | --- |
| as it was | 21,000 | 576 | 447 | 221/335 |
| changed, two runs | 21,000 | none | 23; 47 | 212/301; 219/319 |
| as it was; and with only the grant in the same poll | 25,000 | 7,596; 2,559 | 2,734; 1,627 | 515/never; 336/882 |
| changed, but a block that cannot end is let in: eleven runs with various bounds | 25,000 | 778 to 8,987 | 111 to 5,851 | 293 to 943 at p50 |
| changed | 25,000 | 722 | 563 | 289/579 |
| changed, with phases that never stretch | 25,000 | 2,215 | 1,031 | 282/813 |

That machine had two states, and a run could fall into either. In the bad one, blocks lose their windows, their retries make the clocks stand, and all sites run over 100 ms late. So those rows rank nothing finely.

**The build as it stands was not timed change by change.** The last three rows of the table of changes, and the earning of the wait, came after those runs, and only the simulator's tests hold them.
On 26 cores of a machine that was busy with builds, at 16,000 a second, it had 261 and 5,186 refused in two runs. With 48 passes at each node it collapsed, and so it did with a hub and a small port stopped for 20 ms in every 100.
One run of the old code with those stops had 914 refused, and 15% less CPU for each transaction, so the machine was not the same from minute to minute. **The target for stopped ports is not shown.**

## What stands in the way

- **The turn.** The hottest row keeps up with a turn of 7 ms, and not with one of 9.5. At 25,000 it was 9.6 in the best run, with the row held for 77% of the time, and it served 89 blocks a second of 150.
- **A machine that is full still tips over,** as it did before, and may not recover. Requests for windows then time out, their blocks go on without, and their retries ask for leases. In two such runs the clocks stood 70 and 102 ms a phase for those
  requests' partners, and were held back 89 and 70 by other sites' marks. Passes were not among the five largest causes. The next thing to try is that a request for a lease may miss a turn too, or that a block is refused when its window times out.
- **The furthest pairs.** Two links of 75 ms and two loaded windows do not fit in two phases, so at 25,000 the phases stretch, and the median is near 290 ms.

## What failed

- **Standing for every late mark, for 20 ms.** All sites became late, so the hub gained less: a p99 of 402 against 347 in the simulator, and 392 refused against 368.
- **Never standing for one.** Behind a partner that is always late, a cold row's block then starved until it was refused. `a_row_that_cannot_keep_up...` caught that.
- **A wait that counted from when the clock was first held.** It came on top of any standing, and sites ran 120 ms late.
- **A wait that any pass could claim.** A client that paused then made copies older than `clients_that_pause...` allows, on 7 of 24 seeds. We first blamed the estimate of a block's time, and changed that twice in vain.
- **Stretching the phases for every missed turn.** It stretched them for a site with a few slow clients. That trial also counted stops that were too early for the block, so it was not a fair one.
- **Deleting the stretch, or the limit on passes.** On a full machine the two furthest ports need more than two phases for their two links and windows, and only a longer phase gives that. With no limit, one run had 4,933 refused.
  A fixed limit of 12 had the fewest retries, 111, but refused 690 cold bookings at the busiest nodes. Both stay, and so does `line_limit.rs`, which serves lines that have no windows.

## What it costs

A site at which many blocks commit may reach its stops 50 ms late, where it was 10. Its copies are that much older, and blocks that read them wait that much longer, or for one more window.
A block that a window has closed on is now refused after 1.3 s even if there is no crowd. It used to go on without a window at 1.5 s, and its retries made the clock stand.

## Checks

`a_hot_row_is_served_past_the_end_of_its_phase_and_so_keeps_up` is new, and the old code has 75 refused in it. `phases_grow_for_blocks...` failed on 7 of 24 seeds before, and `bookings_on_hot_rows...` on one. Each now runs several. The landed code passed those two, the new one and three others of that file with six more sets of seeds.
