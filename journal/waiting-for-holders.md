# Waiting for holders by default

**The problem.** [`await_holders`](stale-plans.md) stopped stale plans only for those who had set it, and only while every holder answered
([the bug](bugs/closed_berth_is_booked.md)). A default needs two more things: to know which tables must not wait, and an end to the wait for a lost holder.

## When a holder does not answer

Only the last option was built. The others were rejected by argument.

| option | why not, or why |
| --- | --- |
| Give up after 450 ms of silence, as before | The holder books on until its stream has stalled, and for ever if relays still feed it. |
| No write may run more than a fixed time behind, and the writer waits that long | It needs no messages. But a site may trail by 3 s, so every replan would take that long for the whole outage. |
| A lease, without which the holder refuses | A site would refuse what it can do today: read a dead eager writer's unfenced rows, or a stream that only relays bring. |
| **A lease, without which the holder's transaction waits until its clock reaches its own start** | The read rule then gives it every earlier write, or refuses it as it does today. After the first second of an outage, replans do not wait. |

The lease is called an *assurance*, since blocks have leases already (`leader/contacts/assurances.rs`, `leader/commit/currency.rs`). It rides in pings, lasts 1 s,
and has a floor below which it promises nothing. The floor passes each write after 0.75 s, so **every write may be answered 1.8 s after it committed**, whatever
became of either leader. That is why nothing is logged, and why a gateway whose leader has died needs only a timer.

The writer waits for every node of the holder, and not only for its leader's clock. A block reads on its own node, and one that finds a berth still closed never reaches the leader.

## Which tables are late

The lanes' choice alone will not do. It is empty with one lane and below 43 writes a second, and it makes the commonest writes late, so a burst of replans would
exempt the plans. What tells a plan from a sailing is direction: a booking reads plans and does not write them. `leader/time/chooser/lateness.rs` applies that
test to the catalog's functions and to the samples. Samples are counted and not timed, so a quiet cluster keeps its verdicts.

The test can be wrong. A replan that reads the weather looks like a booking until the first real booking comes. So the assurance names the late tables, and whoever
consults one waits as if it had no assurance. A wrong verdict then moves the wait to the booking, and gives it no old plan.

The file and the catalog need no other site. The samples still go to the first site in the order. The lanes do not use these verdicts yet.

## Figures

`tidemark bench CASE --warmup 9 --seconds 9 --seed 7`, on one 32-core machine, with release builds of `d723344f` and `571767c2` in turn. Each cell is before, then after.
Times are p99 in ms, from one run each unless more are given. Below 25,000 a second, every booking was judged. A star marks a series in which the cores waited four or five times as long for the host.

| case, and transactions a second | stale plans | bookings | replans | CPU, µs |
| --- | --- | --- | --- | --- |
| dense, 25,000 | none, none | 13.4, 14.3, 74.1; 34.8\*, 10.1, 29.7\* | 330, 556 | 753, 755 |
| cluster, 25,000 | none, none | 7.8, 7.6 | 329, 514 | 603, 599 |
| mutual, 25,000 | none, none | 8.5, 13.2\* | 329, 528 | 650, 677\* |
| acyclic, 25,000 | 24%, none | 7.6, 10.4\* | 8, 512 | 543, 608\* |
| dense, `wide`, 12,000 | 2.0%, none | 418, 420\* | 408, 942 | 723, 776\* |
| dense, `mixed`, 12,000 | 3.5%, none | 36, 37 | 599, 934 | 1,099, 1,125 |
| dense, `exact`, 12,000 | none, none | 154, 153\* | 330, 563 | 1,060, 1,097\* |
| acyclic, `careful`, 5,000 | 9.1%, none | 10.3, 10.7\* | 6, 492 | 1,379, 1,480\* |
| cluster, `orm`, 5,000 | none, none | 165, 165\* | 329, 511 | 1,640, 1,696\* |
| cluster, `locking`, 5,000 | none, none | 160, 167 | 330, 514 | 1,660, 1,700 |

A second series had three more pairs, of which the first was on a busy host. Bookings on dense took 33.7, 20.7 and 14.0 before, and 36.2, 14.6 and 11.5 after.
On acyclic they took 16.1, 10.7 and 8.3 before, and **12.5, 14.8 and 14.3** after, with the same median. So on a quiet host acyclic's p99 may be 4 to 6 ms worse. That was not traced.

Leases are as quick as before: nobody consults `pools`, so the samples make it late.

## What went wrong, and what is left

- A holder's new leader has no assurance, and its first bookings waited 330 ms for a clock that a stopped stream was holding. The writer's first ping now wakes them.
- An invoicing function that read its own port's bookings kept them from being late. A read whose owner is that of one of the function's writes now counts as the site's own.
- Hundreds of answers can end their wait at once, and made one oversized log entry. An entry may now end between them.
- **Left:** a hot counter that other sites only consult, as with `free > 0`, waits at every write, even one that leaves that answer alone. With few clients it then
  stays under the rate at which lanes come on. `late_tables` cures it. Waiting only for writes that change a summary would too, but summaries are measured only at that rate.
- The wait comes on top of the 2 s that a write may take before it commits. `simulate --seed 920000030 --reshape` at `08b068d5` has a write that commits after 2.5 s and
  is answered after 4.07, where the checker allows 4. Seed 612 had another. Now the floor rises sooner by as much as a write is overdue when it commits,
  which cuts its wait to as little as 1.05 s. If its leader was then replaced, it still waited 1.8 s, [until the cut was logged](bugs/late_commit_waits_out_holders_in_full.md).

## After the last fixes

At `49456f3f`, four runs of 100 s on real processes had 236,411 bookings and 9,154 replans. Three had kills, pauses, cuts and slow sites. No booking used a replaced plan.

Of the 4,000 seeds from 930000000, four fail. Neither the store nor the checker was changed for them.

- **930001365, 930001797 and 930002405** fail `Freshness`. Each is the COMMIT of a block that had asked for its lease 0.2 to 0.7 s before the other write was answered. So the
  block began first, and the promise holds. The checker dates it from its COMMIT. It should date it from the request, but only where that lease stops the clock, or it would miss what seed 911 showed.
  It now does so, if the request was a retry's that read another writer's rows, and the COMMIT ran at the tick of its grant. With only that change to `18214c43`, the three pass.
- **930000728** fails `Availability`. A write with a timeout of 0.4 s commits, and is answered 1.96 s later, beside a holder that is being crashed. That is 32 ms over the checker's limit. It was not traced further.
