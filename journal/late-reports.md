# What a replan and a quote wait for, among many ports

**The problem.** On `world` at 5,000 a second, a replan's p99 was about 1,200 ms against a target of 800, and a quote's 212 against 100.
**Both targets are still missed, and neither can be met by trimming.** One change made replans 60 to 110 ms quicker on slices, and was taken out again.

## A replan

Temporary log lines split each replan's time. This is 30 ports with a phase of 192 ms and round trips up to 340, with the change below.

| it waits for | median, ms | by design |
| --- | --- | --- |
| its turn: a phase in which its site comes before its partner, and then that partner's mark | 139 | Together with the next line, one to three phases: 192 to 573. |
| the present to reach its position, which is a lead ahead | 282 | |
| every holder's reads to see it, and their reports | 357 | The furthest writer's mark to the holder, 170, and the report back, 170. |

No turn was spaced out or given twice, of 494 counted. So with no delay at all in any node, the slowest replans take 573 + 340 = 913 ms.

Two waits were not the links'. A quiet holder logs the marks that have come only with its own next step, so a mark that just misses that waits a whole phase.
And its followers say what they see only at the next heartbeat. The answer waits for the slowest of a dozen holders, so it nearly always met the worst of the second.

## What was tried

In `66cc6be7`, each report has a time to leave by, so that it reaches its writer within a phase and a half of the write. A near holder makes that anyway, and does nothing new.
One that would not logs the last mark in time, and then sends an extra heartbeat. A leader in [cycles](cycles.md) does neither.

Slices of 20 ports side by side on five cores of a busy machine, without LTO, one run each. Times are in ms.

| time allowed | at 500 a second: replan p50 / p90 / p99 | cores | at 300, with 9% replans and the cores nearly full: p50 / p90 | wake-ups a second |
| --- | --- | --- | --- | --- |
| no limit, as before | 838 / 1,038 / 1,357 | 1.75 | 964 / 1,173 | 12,470 |
| two phases | | | 859 / 1,081 | 13,100 |
| one and a half | 775 / 977 / 1,275 | 1.82 | 854 / 1,079 | 13,530 |

That is 3 to 4% more CPU while replans flow. With two phases, the last wait sat at that limit on a calm slice: 395 ms at the median.

Then `world` itself, on 32 cores with 2 million records, one run each and in this order. The last two also had [three changes that gained about 1%](wake-ups-by-cause.md).

| time allowed | core-seconds that the host withheld | cores at 50 a second | at 5,000: replan p99 | booking p50 / p99 | µs |
| --- | --- | --- | --- | --- | --- |
| no limit | 0 | 4.3 | 1,235 | 3.3 / 12 | 2,703 |
| one and a half | 4 | 4.6 | 1,158 | 4.2 / 24 | 3,224 |
| two phases | 3 | 4.9 | 1,241 | 3.9 / 18 | 3,132 |

The host may explain much of the loss, since the cores at 50 rose too, where there are few reports to hurry. But nothing shows that bookings do not pay for it, and no target is met with it. **So it was reverted.**

## Not built

| option | why not |
| --- | --- |
| Always logging marks and reporting at once | An entry and a heartbeat more in every phase at every holder, and only the slowest counts. |
| A shorter lead where the links allow it | A lead that is not whole phases splits a quiet site's entry in two, and its spare is what lets sites [step at different instants](calls-and-echoes.md). |
| Waiting only for the holders' writers | It would meet the target, by calculation. But the manual promises that every node of a holder can see the write. |

## A quote

The slow quotes follow a write on the same connection, and wait until three partners' marks have passed it. A quiet partner steps once in a phase, and its mark then crosses a link.
Asking for a step would take a round trip in place of those two, and that is 200 ms or more on a quarter of the links. So nothing was changed. On the first slice above, their p99 was 261 and 254 ms.
