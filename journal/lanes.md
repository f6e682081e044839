# Two lanes make bookings local

**The problem.** Two bookings in three waited for a [tide](tides.md). The period is the longest tour of the copy graph, so on `dense.toml` the
p99 was about 600 ms, and every booking waited on every port. No tuning of tides can beat that tour, which is 341 ms with free CPU.

But a booking only asks whether a partner has room, and a replan never reads what bookings write. The design came from a model that
showed this: two clocks at each site, and summaries of rows. In the model, either one alone left dense's p99 at 310 ms or more, and both
together gave one local commit. [ARCHITECTURE.md](../ARCHITECTURE.md#lanes) describes what was built (7684503). This page says where it
differs from the model's plan, and why.

Figures here are from the simulator, which runs the real core with free CPU and 3,000 writers a second
(`cargo run -p tidemark-simulator --example freight -- workloads/freight/dense.toml`, at 93899be). The real cluster's are in [their own page](lanes-measured.md).

| booking p50 / p99, ms | one lane | two lanes | replan p99, one lane and two |
| --- | --- | --- | --- |
| cluster | 41 / 114 | 3 / 6 | 170, 410 |
| mutual | 83 / 173 | 3 / 6 | 301, 438 |
| dense | 176 / 367 | 3 / 6 | 411, 1,067 |

## The choices

None of the rejected options here was built. They were rejected by argument, or by the model's figures.

**Three marks for a site, not one for each fragment.** The plan was to give every fragment a mark, and replace standing fences with them.
That makes each heartbeat as large as the schema. A site has only two clocks and one summary mark, so three ticks say the same. A durable
notice says which fragment goes by which. Standing fences and tides stay as they were, as the early lane, so a network with one lane runs the
code that outside tests had already found sound.

**A fragment moves to the late lane when it is first written, not when its table is chosen.** A fragment that nobody writes is better
left early. Its mark is then far ahead, and no reader waits for it, even for an exact row.

**A clamp has two sides.** The plan clamped only from above, which serves `free > 0`. With a low and a high bound, `free >= $1`,
`balance < 0` and `status = 3` are all the same thing, and a counter that moves far below the bound changes nothing either.

**Sell-outs share a fence, and it never stands.** A booking that changes a summary announces a fence just above the summary mark, and runs when
the clock gets there. Others that change the same row meanwhile join that fence. The plan had a standing fence for a row that keeps changing.
Sharing gives the same batching with no state to expire. With a fifth of the bookings on nearly full voyages, the p99 was 119 ms.

**The answer of an early write waits at the client's node.** If the leader held it, a failover would look to the gateway as if the write had
never run, and it would be sent again.

**A request id is read at the newest position, whatever the lane.** Otherwise a repeat that runs in the late lane, below an original that
committed early, would miss it and commit again. This is the one exception in the write rule. It is safe because no other site holds those rows.

**A late write still needs proof that its eager peers can be reached.** The serial order does not need that. The brief's fourth promise does.

## What the seeds found

The model check should have come before the code. It came [after](checking-the-late-lane.md), and the first of these shows the cost.

- **A wrong answer.** A fragment moved to the late lane, and a holder granted a start far ahead. The choice changed, and the fragment moved back
  at once, so it was written before that start, where the holder had been told that nothing would be. It now moves back only once its mark is there.
- A fence on an early row was announced to lazy holders before the eager peers had granted its start. Reads that it pushed back had no pinned snapshot.
- An early write's answer could leave a node before that node's view showed the write.
- An early write's answer could wait without end for a present that had stalled. Such a write is now refused before it commits, and a late
  clock stands for a turn for 600 ms at most.

## What only the freight example showed

- **Bookings stalled for a second when the lanes split.** A site that had not split yet followed its upstream's late mark, while that late clock waited for
  this site's early mark. A site now follows the early mark as soon as it wants two lanes.
- **Every write was fenced for a while.** A run that began before its fragment had a summary took all its writes for changes. It is cheaper to run it again.
- **A change of lane wasted a run.** That matters for a long transaction, whose run has the site to itself. A run that turns out to belong in the early
  lane now asks for its fences at once.
