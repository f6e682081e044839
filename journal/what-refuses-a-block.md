# What refuses a block, and what a hot row's turn consists of

**The problem.** `orm` at 25,000 a second had 9 to 18% refused on 32 cores. On separate machines the busiest port refused two thirds of its bookings with half its cores idle.
All refusals look alike to a client, so nobody knew which of four mechanisms made them. A trial build counted them, and traced every pass.

## Who refused

These are refusals in 5 s of `orm` on `dense`, at 25,000 a second on 32 quiet cores, with one run each.

| | a hot row's crowd | a node's limit on passes | the kind's door | bookings done a second |
| --- | --- | --- | --- | --- |
| as it was | 2,770 | 1,240 | 794 | 5,961 |
| with no door | 3,786 | 3,477 | | 5,771 |
| and 16 passes at a node, not 32 | 3,535 | 5,697 | | 5,084 |

**The limit on passes was a limit on throughput.** A block spends most of its pass waiting: 7 ms for the entry that grants it, then for its partner's mark, and for its client. From pass to COMMIT took 51 ms at the median.
So each of a node's 32 passes was used about once in a phase. Stretched phases made that worse: 96 passes in 144 ms are 667 blocks a second, and the busiest port needs 1,120.
On separate machines its metrics show about 580 passes a second. The kind's door took that backlog for overload, and held back blocks that had nothing to do with it.

## A turn

Means in ms at the four hottest rows, from the first of those runs.

| part | | its floor |
| --- | --- | --- |
| From the grant at the leader until the block's node has it | 4.2 | One commit, or 1.2 on an idle machine. It carries the last block's write, so skipping it [shows what may be lost](bugs/for_update_shows_commit_that_is_lost.md). |
| The replay, its answer, and the client's next statement | 1.4 | A round trip |
| Three more round trips, up to COMMIT | 2.9 | The client's |
| COMMIT reaches the leader | 0.8 | One message |
| From then until the next grant | 3.9 | Two runs, and the plain writes that have waited |

That is 13, where the floor is about 3. But those rows served only 45 blocks a second, so **they were also idle for 40% of the time.** Their four passes went to the oldest blocks, which mostly wait for far partners.

## What each change gains

**In the simulator,** with free CPU, seven ports of `dense`, one seed and trial builds.

| change | setting | without | with |
| --- | --- | --- | --- |
| **A limit on passes that grows** (`pass_limit.rs`) | one port has 1,350 bookings a second; a sync of 8 ms; three ports stall | 357 refused beyond the first three voyages; p90 897 ms | 70; 515 |
| The same | 870 a second | 12 | 6 |
| **Turns laid out by when their marks are due** (`row_turns.rs`) | the three hottest voyages; a turn of 11 ms | 351 refused; the hottest row serves 64 a second | 336; 72 |
| The same, with the other changes | the test of a stalling port, with seeds 1 to 4 | two fail | none |

**On 32 quiet cores,** `orm` at 25,000 a second. These are single runs, and one build has had from 3,600 to 7,400 refused, so **no gain is shown there.** Times are in ms. Each row adds to the one above.

| | refused | windows missed | stops late by, mean | from COMMIT to the next grant | cancellations' p99 |
| --- | --- | --- | --- | --- | --- |
| as it was, but the end of a pass wakes only those that it helps | 5,220 | 4% | 17 | 3.7 | 91 |
| blocks that wait for windows keep no place at the door, and close none | 3,802 | 8% | 34 | 4.8 | 63 |
| the limit grows, to 97, and a hot row's requests go first | 5,715 | 18% | 46 | **2.3** | over 1% refused |
| turns are laid out | 5,174 | 9% | 28 | 2.0 | 229 |

That trial let the limit grow until one block in four missed, and also while stragglers filled the node. It now falls at one in eight, and grows only if many have ended. From its second row on it also had the rule for crowds that failed, below.
**The build as it stands has not run on 32 cores, or on separate machines.** The limit stays for ports that have cores to spare, where only the simulator shows its gain.

**The door** also refused plain calls at a hub whose machine stalled. There were two causes. The leader counted a stall as a queue, and a limit that had begun kept shrinking while 27% of the ticks showed one.
With a port's nodes stopped half of the time, its bookings now took 40 to 46 ms and 267 at p99, with none refused in two runs. Before, one run had 8% refused and the other 91 and 499. But that was another kind of build on fewer cores, and the two cures were not timed apart.

**A hot row hurts only itself, at 15,000 a second.** With `--pause 2`, 455 bookings were refused, all for a crowded row. Cancellations had a p99 of 26 ms, and copies were 224 old. That was the third row's build, and one with no door and none of these changes had 693, 31 and 244.
We did not record which voyages they were on, or how soon they were told. A refusal comes within a second of its try, and a block that has lost before takes longer.

## What it costs

`overloaded_site_gets_others_refused` got worse: a starved port had more writes refused with `55T02`. We blamed the limit on passes or the laid-out turns, **and that was wrong.**
In traces of 13 runs no port's limit rose above 53. With it fixed at 32, and also with the earlier rules for rows, runs still had 265 to 1,064. The cause seems to be the door's two cures: a starved leader looks just like one that stalls.

A trial build had a switch for each change. Four clusters ran at once on six cores of a busy machine, mostly each with other switches, and all four starved ports shared one core. That is harsher than the script alone.

| | runs | with no `55T02` | with over 100 | median | refused at a port that is stopped half of the time, of 7,416 |
| --- | --- | --- | --- | --- | --- |
| `a395f9a8` | 11 | 2 | 1 | 12 | |
| **both cures** | 12 | 2 | 6 | 102 | 116; 0 |
| only that a stall is no queue | 8 | 1 | 5 | 145 | |
| neither | 8 | 2 | 2 | 13 | 1,432; 304 |
| only that a stall is no queue, unless the late clock is over 200 ms overdue | 11 | 2 | 3 | 33 | 32; 0 |

**Both cures stay.** Taking them out brings back the refusals of plain bookings at a hub that only stalls. The last row may be the best of both, and is in the history, as `3a378993` and `85e4e791`.
But it came after the runs at peak and at full size, which all had both cures, and it has run at neither. Time it there first.
Runs of one build differ a hundredfold, so these few give a direction and no more. **No build passes reliably in this setting,** and the script stays open.

## What failed

- **Booking a turn at the start of the phase for a block that has been left behind.** It was meant to be fair to far partners. Its estimates were the worst, and it refused 691 against 336.
- **Letting in a block that cannot end in time, since no window would suit it better.** On a hot row it only loses, and its retries hold the clock: cold voyages' p99 went from 430 to 1,300.
- **Not standing for late marks for the sake of a row's crowd.** It gained nothing that could be told from noise.
- **Estimates of a turn from turns alone.** One that is too high keeps out the blocks that would correct it. They now drift toward half of a lone block's time.
- **Spreading cold blocks over the phase** was not built. Folded by the phase, the statements were already nearly flat.

## What stands in the way

- **The hot rows.** The busiest must serve 142 blocks a second, and eight rows over 50. They serve 40 to 60. Even at full duty a turn of 12 ms gives 83, and two thirds of it is a commit and the client's round trips on a full machine.
- **Lateness.** At 25,000 stops are reached 17 to 46 ms late on average, and 57 to 116 at p90, which comes out of every partner's window. We did not trace how much is last tries, and how much standing for marks.
- **A change of the stretch seems to cut the open window short.** Requests now take new turns, but losses still come in a clump. So `phases_grow_for_blocks_that_miss_their_windows_and_shorten_afterwards` passes with its own seed and one of four others, as it about did before.
  The stops should move only when the clock does.
- **`wide` without counters** had 6,252 refused with the door as it was, and 159 with none. On an overloaded slice it collapsed with none. With the two cures, three runs had 568 to 2,960.

## What stays

Sparing, second tries' leases, `RowUses` and the approaches all stay. Windows need two lanes and a partner's late row, so a site's own hot row, a group's row and one lane have nothing else.
Tests on one site hold sparing (`a_block_that_keeps_losing_is_spared_its_first_try`) and the approaches (`hot_sessions/crowds.rs`) to what they give. We read those, and did not take each out to time it. Only the door's sign for windows, and the planner's search, are deleted.
