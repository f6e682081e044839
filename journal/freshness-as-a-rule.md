# Freshness as a third rule

**The problem.** The promise that a write sees all that was answered before it began was spread over nine mechanisms, with no unit test and no model. Each fix to it had brought a regression,
and two known issues remained. One loop in `currency.rs` mixed leases, questions, wall clocks and waivers.

**The rule** is in `core/src/rules/fresh.rs`: a read is covered by its writer's logged terms, or the writer is asked, or it is refused.

## First, what the old code decided

One commit took that loop's decision out as a pure function, and asserted in every run that the two agreed. They did in 150 seeds from 781000000, and all of those passed.

| the decision rested on | 100 plain seeds | 40 with `--carry` | 10 with `--mixed` |
| --- | --- | --- | --- |
| an assurance | 114,367 | 126,017 | 12,373 |
| an assurance whose floor the wall clocks cut short | 12,405 | 20,205 | 957 |
| the writer's answer | 38,293 | 39,284 | 6,883 |
| an eager copy that looked whole, and the wall clocks | 19,566 | 11,796 | 2,289 |
| the wall clocks alone | 163 | 1,058 | 0 |
| nothing yet, so it asked | 61,316 | 33,331 | 10,729 |

We had expected the clocks to matter only in the fifth row, which the manual admitted. They were part of one decision in seven. The simulator could not see that, since its check
excused a miss within the clocks' difference. It no longer does.

## What replaced the clocks

| where they decided | what decides now |
| --- | --- |
| A floor in the holder's future | The lower of the floor and the writer's answer. |
| An eager copy | If the row has no fence, every write has come, so the bound is the writer's newest update. A busy writer keeps moving that, so the reader also asks, and takes the lower. |
| An eager copy below a standing fence, with one lane | The old code trusted that the writer's clock follows the holder's, which ends when the holder is left behind. The cover now names such holders, and a write ahead of one's clock waits for it. |
| Rows that witnesses carry | A vouch is dated by the holder's last ping that its witness had echoed, and lasts a second. |
| A change of the catalog from a site that has given no assurance | The run passes the change, or the origin's answer shows that it need not. |

For the third, asking would have been simpler. By reasoning, an exact reader that came in the last round trip before a tide would then miss that tide.

For vouches there were three options.

| option | why not, or why |
| --- | --- |
| Ask the witnesses | No booking would be local during an outage, which is what `"carry"` is for. |
| The owner waits a second after each change, if a holder is away | Every replan would take that long for the whole outage. |
| **It waits only if a receipt shows that its witness has vouched since the last** | Receipts already say how far. A port that has been well waits for nothing. |

New terms that hide writes from the witnesses wait for those vouches too, since the hidden writes are answered at once.

## What replaced the watches

The **cover** is an event in the writer's log. One invariant does the rest: no live assurance names more than the log does, and writes wait by the log. A wider cover is logged first, and a narrower
one is offered first. So a new leader has nothing to guess, and with one lane it now answers plain bookings at once.

Which summaries to cover moved to the chooser (`steadiness.rs`), which already had the samples. Wishes, audiences, debts and pardons went.

- A summary that only one holder reads now binds the writer to all holders, and is covered 1.5 to 2.7 s after its first read, where it was 1 s.
- The verdict is for the whole cluster, as the lanes' is, and no longer for each writer.
- Sites now count new rows before anyone reads a summary. So one look-up in a table that only grows makes no booking wait. Eight used to.
- One trace of the pardons had to stay. Loading a table looks like a run of sell-outs, so what comes before the first read of a function's summary is forgotten once.

Format 11 has no cover in its log. There a site covers only the late lane's summaries, which any next leader knows, and `late_tables` still waives freshness, as older nodes take it to.
Vouches have no date there, so `"carry"` keeps its old gap until `tidemark upgrade`.

## Lags

`lag_ms` and a `max_lag` above 0 went by the reader's time, which trails a fast writer's by as much as that writer's link takes. A ping that echoes one of the reader's bounds that lead.

| option | why not, or why |
| --- | --- |
| Count from the echoed ping alone | It is never too small. But every lag would grow by a link where the clocks agree, and each `max_lag` under a round trip would wait. |
| Move the site's time forward by the lead | Behind a link that is slow one way, the two ends would drive each other on for ever. |
| **The same, less half of the planned round trip** | Zero where clocks and links are as planned. The leader logs it, so every node has it, and it applies only to reads of that writer's rows. |

What is left: a ping that is quicker than half of the round trip, three pings after a jump, and 10 ms of noise. A slow uplink cannot be told from a fast partner, and now overstates the lag.
So the simulator's check that no lag is overstated leaves out that allowance, and [bounds it separately](checking-freshness-and-bad-lines.md#the-changed-tests).

## The model

`crates/model/src/fresh.rs` has one row, two writes, any number of leaders and covers, and one transaction. It has no time but the end of all leases, so every offset between clocks is tried.
A lazy copy has 863,895 states, an eager one 344,758 and a carried one 509,507. Each of 20 planted mistakes is found.

Its first run found a counterexample in the model itself: while whole rows were still covered and only a summary was offered, a closing went unnoted, and a second closing after the narrowing was answered at once.
The code logs a summary before it offers it, and so notes that change. It is now one of the planted mistakes. Letting every step follow the transaction's arrival gave 11 million states for a lazy copy alone.

## Figures

`tidemark bench CASE --records 600000 --rate 300 --terminals 600 --warmup 6 --seconds 10 --seed 7`, with one node in each of the 14 ports, on three cores of a busy machine. Times are bookings'
p50 and p99 in ms, from one run each. The new program was built at opt-level 1, with its assertions. So only the first row has a like build to compare with, and the others have the release build of `9dc97aed`.

| case and style | before | after | stale plans, of those judged |
| --- | --- | --- | --- |
| dense, `function`, two pairs | 4.5, 15.8; 3.9, 16.8 | 3.9, 14.6; 3.3, 19.1 | 0 of 51 |
| acyclic, `function` | 2.6, 9.6 | 2.4, 8.7 | 0 of 27 |
| dense, `exact` | 179, 312 | 188, 312 | 0 of 22 |
| dense, `orm` | 163, 486 | 165, 475 | 0 of 24 |
| dense, `wide` | | 229, 723 | 0 of 28 |
| dense, `mixed` | | 3.6, 11.5 | 0 of 60 |
| acyclic, `careful` | | 4.4, 16.5 | 0 of 29 |
| dense, `locking` | | 178, 629 | 0 of 25 |

Every `function` booking was local. Two earlier runs of the first row took 5.3, 17.7 and 29, 114. The second began while another cluster was still stopping, and was not traced. Nothing was run at peak.

800 seeds from 782000000 passed, of six kinds, and with the change to lags 380 more from 783000000. `tests/upgrade/freshness.py` went from the real `9dc97aed` node by node, with one lane and two and with either
port first. None of 136 bookings missed a sell-out or a reopening.

The product's code did not shrink. The watches and the clocks went, but the cover's steps, the chooser's part and the leases on vouches came.

## What went wrong

- Rounding each summary's bounds, as the lanes do, turned `free > 100` into a range from 64 to 128, which every booking changes. A table's first eight are now exact.
- Three scripts on long writes failed, although they read no copy. One more entry in the log had shifted the simulator's dice, and their staging was a race, which they won with 6 of 12 other pairs of script and seed. They now try until it is staged.
