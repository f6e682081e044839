# How far ahead the early lane runs

This describes a measured lead that all sites shared. It has [since been replaced](alternating-early-lane.md), and so have the early lane's tides.

**The problem.** Early writes must reach every holder before the present gets to them. With too short a *lead*, late clocks trail the time, and
bookings use older plans. With too long a lead, every replan and lease waits that much longer for its answer. The plan gives a least value, which is
the longest chain of clocks plus one link. Real work adds to it, so the sites measure what they need, and pass the longest around.

That measurement is a feedback loop, and I got it wrong four times. Figures are from the simulator, as in [lanes](lanes.md), at 1,500 to 3,000 writers a second, unless they say otherwise.

## Wrong guesses about measuring it

1. **The longest lead that any site needed.** It ran away to its limit of 1,200 ms. A clock that has been held at a tide trails for a while, whatever the
   lead is, so each hold asked for more. It is now what was enough in three periods out of four (2d14363).
2. **Rising quickly, at half the speed of time.** Tides then came faster than a round could finish, clocks were held, and that again looked like a need for more.
   On dense the lead overshot to 730 ms, and replans' p99 was 1,067. It now rises by whole periods at once, which only skips tides, and by the rest slowly.
   It then peaked at 490 ms and settled at 425, with a p99 of 857 (26dddbd).
3. **That the steps of the clock were the rest of it.** A free clock moves in steps of 53 ms on `cluster.toml`, so I let it go to the end of each step as soon as the step
   begins. I expected to gain a step. With a slack that had been counted twice, the lead fell only from 246 to 224 ms, and replans' p99 from 391 to 370.
   The floor was the plan's chain of clocks, 196 ms. Stepping ahead also broke an assumption elsewhere, and [made the time run away](review-of-the-lanes.md) at the longest lead.

A replan therefore waits for a period and a lead, which is at least 330 ms on `cluster.toml`. To do better, the order of the sites would have to be chosen for a short chain
of clocks, and not only for a short period. That was not tried.

## Writers that span both lanes

A booking that also changes a berth plan writes an early row from the late lane, behind a fence that lasts until the present reaches it. What should an early
transaction do when it meets such a fence? These runs are on `cluster.toml`, at 3,000 writers a second with lanes pinned on. 15% of the bookings span, and 11% read exactly.

| the early transaction | booking p99 | replan p99 | |
| --- | --- | --- | --- |
| Holds its site's tide until the fence is lifted; the lead may not rise meanwhile (7684503) | | | On the real cluster, with the `mixed` style, the lead crept to 1,200 ms between holds, and leases were refused. |
| The same, and the lead is not measured meanwhile (26dddbd) | collapses | collapses | 2,092 refused in 6 s. The period ran away to 603 ms instead. |
| Waits for one such fence, and moves to the late lane at a second (aa7c479) | 141 | 723 | |
| Moves to the late lane at once (beda092) | 138 | 561 | But see below. |
| **Moves at once, and its own fence moves nobody** (73697b6) | 130 | 669 | Nothing refused, also with 40% spanning. |

The first two treat a symptom. The fourth wrong guess was to hold a tide at all. The fence waits for the present, and the present waits for the early clocks, so each hold delays
the next fence, and holds run down the order one after another. A trace of the holds showed that. Without them, no cap on the lead is needed, and it was deleted.

Moving at once had a flaw that only a script found: the lanes could no longer be switched off. A transaction that has moved fences its row, so the next writer of a hot row moves
too, and so on for ever, long after the writer that began it. No rule about how long to wait first can end that, since the row is always fenced. So the fence of a displaced transaction
says that it is one, and others just wait for it.

## What is left

With lanes pinned on, and every booking reading three partners exactly, the late lane is overloaded, and bookings are refused. Left alone, the store keeps one lane for that traffic.
