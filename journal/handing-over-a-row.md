# A crowded row goes to the next block ahead of the log

This was [taken out again](bugs/for_update_shows_commit_that_is_lost.md), since it showed clients commits that could be lost.

**The problem.** [Bookings from an ORM collapse at peak](blocks-at-peak.md). On a real machine the hot row and the CPU could not be told apart, since each
makes the other worse. So `crates/simulator/examples/blocks.rs` runs the real sessions on the three busiest voyages of `dense`, each at its rate in a mix of
25,000 a second, with free CPU. Those are 22% of all bookings and the slowest, so its p99 is about the whole mix's p99.8.

## The limit

A port at an end of the order can read a partner's exact row in one phase of two, from when the partner's mark has come (11 to 75 ms) until its clock moves on (96 ms and a hold).
That is a little over half of the time, in which its busiest row must serve 100 to 140 blocks a second. So a turn may take about 4 to 5 ms. It needs four round trips, from the answer that shows
`free` to COMMIT, and two messages within the site. **So the row keeps up only while a client's round trip takes under about 1 ms.** Before this change a turn also had a sync, and
each of the retry's two requests could wait for the leader to wake.

## Options

| option | why not, or why |
| --- | --- |
| Answer the statements after the hot one at the leader | Three more trips in each turn, which cost about as much as the sync. |
| Send only the hot row's proposed value | The block would see its predecessor's `free` without its predecessor's slot. |
| Send the leader's whole overlay and frontier | Most of it is other sites' rows, and the node would need a second way to hold a frontier. |
| Start on the predecessor's write, before its COMMIT | One round trip a turn. But any ROLLBACK would then fail the whole line, having shown it rows that no COMMIT ever asked for. |
| **Send the site's own last commits in this tick** | Chosen. Nothing else lies between two positions of one site in one tick, so the node's frontier still holds. |

The leader keeps the commits of its last three entries, 16 KiB at most, and only while some row has a line. It logs the turn as before, so a gateway whose view is too old just ignores the message.
Nobody is told what became of the commits: a view of the same term that has got there shows it, and any later term makes the block run again and compare its answers.

**What it costs.** An open block in a line can be shown commits that a failing leader then takes with it. It can neither commit nor get an error on their strength. But it can roll back, and its client has still seen them.

## What each change gains

Booking p50 / p90 / p99 in ms, from one seed and 6,406 bookings each.

| round trip; sync | before | with the handover | a sync of 50 µs, for comparison |
| --- | --- | --- | --- |
| 0.3 ms; 1.5 ms | 53 / 198 / 447 | 48 / 149 / 362 | 43 / 135 / 277 |
| 1 ms; 2.5 ms | 147 / 1,903 / never, and 411 refused | 85 / 321 / 622 | 63 / 241 / 531 |

I had expected that to be all. But the slowest bookings' own timelines showed two more causes. These rows add up, with a round trip of 0.7 ms and a sync of 2.5, and one node at all but two ports:

| | | leases that ran out | retries |
| --- | --- | --- | --- |
| the handover | 80 / 296 / 572 | 57 | 2,124 |
| [a lease and a line no longer wait for each other](bugs/lease_and_line_wait_for_each_other.md) | 73 / 282 / 474 | 0 | 2,105 |
| spared blocks queue only for the rows that their kind shares | 72 / 271 / 507 | 0 | 2,015 |
| **a late clock that is overdue grants no more leases** | **64 / 150 / 259** | 0 | 1,721 |

**Holding the clock made the row slower.** Each site held its clock for up to 50 ms after its partners' marks had come. That made its own next mark late, and so its partners' next hold. Once clocks were two phases
behind, [turns were halved](turns.md). Holds of 15 and 5 ms everywhere gave p99s of 273 and 268, but cost the busiest port more (284 and 353, against 270). With round trips of 1.3 ms the row is past its limit,
and the long hold was better (947 against 1,459), so a row with 24 or more in line keeps it. That exception was added after these runs.

The spared blocks of a kind all asked for the last loser's slot, and so could not approach side by side. Mending that saves 5% of the retries, and shows no gain in time.
Not sparing at all gave a p99 of 442 against 474, for twice the retries and a fifth more statements, so it stays.

On real processes, with four ports at 3,500 a second on a shared machine, all four changes took `orm` from 29 / 195 / 366 to 34 / 129 / 171, and the copies' age at p99 from 315 to 177 ms. That is one run each. CPU was the same.

## Checks

`hot_sessions/handovers.rs` holds up every disk, or loses the leader, while a block reads proposed writes. It catches the planted mistake `TrustProposedWrites`. It also caught a real one: the change feed
stopped at the view's newest version, so such a block saw a row without its change. `verify` found no anomaly in 50 s of faults of leaders, but nothing counts how often it, or a seed, takes this path.
