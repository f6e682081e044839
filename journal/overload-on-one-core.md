# Overload, on one core

[The collapse at peak](blocks-at-peak.md) needs no large machine. Take three ports, keep one port's three nodes to one core, and offer 1,000 transactions a second
from 6,000 terminals, with twelve times that port's rate for 10 s. A log line every 400 ms, with the clock's lag, the leader's pace and what its transactions wait for, showed four faults:

- [Leases on free rows held the clock](bugs/free_rows_hold_the_clock.md).
- [Refusing the excess left no time for the rest](bugs/refusals_starve_accepted_work.md).
- [The leader took its links for slow](bugs/overloaded_leader_hands_over.md), and each successor took on a new burst.
- [Requests were blamed for a probe's wait for a core](bugs/starved_probe_refuses_request.md).

These pairs ran side by side, on a machine with a load of about 100 on 32 cores. "After" has all four fixes, but a poll did not yet do less after a long turn.

| style | build | `57014` | `55T02` at the other ports | `40003` and `55T01` | handovers | copies' age at p99, s | seconds until under 1,000 wait again |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `locking` | before | 1,265 | 298 | 122 | 2 | 2.8 | 7 |
| | after | 1 | 301 | 40 | 1 | 1.2 | 3 |
| `locking` | before | 440 | 216 | 142 | 2 | 2.3 | 10 |
| | after | 0 | 276 | 368 | 0 | 1.4 | 2 |
| `orm` | before | 4,390 | 151 | 0 | 1 | 1.1 | 8 |
| | after | 14 | 487 | 154 | 0 | 1.7 | 6 |

Four runs of the final build, two of each style, had 0 to 599 of `57014`, 131 to 257 of `55T02` at the other ports, 0 to 138 of `40003`, no `55T01` and no handover.
Under 1,000 waited a second after the surge. The machine was quieter by then, and no run of the earlier build went beside them.

By itself, the poll's allowance took `57014` from 622 to none in one pair with `locking`, and from 426 to none in one with `exact`. The other fixes were not measured by themselves.
[The other ports are no better off](bugs/overloaded_site_gets_others_refused.md).

## Wrong guesses

- **That the 1.5 s of a burst were granted too often.** Allowing none for 10 s after a refusal made no clear difference. The worst new bursts came from handovers.
- **That the site had tipped over for good.** In several runs, 700 transactions were done a second long after the surge, with 35,000 waiting. But `pg_stat_activity` showed most connections idle in
  a transaction, and a separate client's writes mostly took under 0.3 s. It was `bench` itself that lacked a core. The run beside a noisy neighbour was not checked for that.
