# A replan no longer waits for every port

**The problem.** [Two lanes](lanes.md) made bookings local, but the early lane was still the old protocol. Its clocks followed each other down the
order, so a replan waited for a tide that visits every port, and then for a [lead](lead.md) as long as that chain. On `dense.toml` its p99 was 1,100 to
1,585 ms. The brief says that a write must never wait on every distant port. The period and the lead were also shared by all sites, so one sick port
set them for everybody, and they took over five seconds to come back.

## Options

A replan reads one partner's plan and writes its own. A lease reads and writes a row that three or four ports share.

| | |
| --- | --- |
| Order the sites for a shorter chain of clocks | Not built. On `dense.toml` the chain is a path through all 14 ports whatever the order, and the planner already finds a short one. |
| Announce a fence on the row, two links ahead, as a sell-out does | Not built. It needs no phases, but one voyage has an eighth of all replans, and each would wait for the one before it at its partner. The model's "turns by row" shows those chains. |
| **Let the early lane [alternate its order](turns.md), as the late lane does** | Built (0d17af1). It changes no message and neither rule. |

I first added the last to the queueing model that had proposed the lanes. It runs 25,000 transactions a second with 2 ms commits and free CPU.
Its replay in position order found no anomaly in these runs.

| replan p99 in the model, ms | cluster | mutual | dense |
| --- | --- | --- | --- |
| tides | 267 | 408 | 727 |
| alternating | 288 | 287 | 293 |
| tides, with 5 ms more for each hop | 310 | 463 | 857 |
| alternating, likewise | 302 | 301 | 308 |

So it costs a little where the chain is short and hops are free, and otherwise wins. A hop's cost is paid once, and not once for each port.

## What was built

With two lanes an early clock follows nobody. It runs a lead ahead of the time, from one of its site's stops to the next, and its standing fences move
with it (`late/early_clock.rs`). A transaction that reads another site's early rows takes a turn in a phase in which its own site comes first.

A clock stands at a stop for one phase, and what it wrote there needs another to arrive. So the lead is two phases, plus 40 ms because a group's members
must run one after another. That is 230 ms on all the freight graphs, and a replan waits for at most one phase more. The measured lead, a feedback loop that
had been got wrong four times, is deleted.

The price is paid by early transactions that read partners on both sides of them in the order. They still make a chain, and the lead no longer grows to cover
it. Presents then trail for part of each round, so bookings go on but may use older rows. The chooser counts that chain as a period.

## Figures

From the simulator's `freight` example, with 3,000 writers a second. Each is one run, and a p99 in ms.

| | before | after |
| --- | --- | --- |
| replans on cluster | 469 | 377 § |
| on mutual | 517 | 432 § |
| on dense | 769 | 359 §, and then 329 |
| bookings that read three partners exactly, lanes pinned on, cluster | 19% refused | 437 ‡, none refused |
| the same on dense | 37% refused | 966 ‡, none refused |
| plain bookings in the `mixed` style, lanes pinned on, at 8,000 a second | 126 | 39 |
| its spanning bookings | 666 | 448 |

§ Before the second mistake below was mended. ‡ At 2,000 a second.

On real nodes, at 12,000 transactions a second on three 8-core virtual machines and with debug assertions, replans had a p99 of 337 and 343 on dense, and 331 to 338 in three runs on cluster.
One run of `mixed`, left to choose, kept two lanes: plain bookings 32, exact 214, spanning 650, replans 560, and none refused. One of `exact` on dense gave 168.

In those runs 0.5 to 1.3% of plain bookings used a stale plan, by up to 30 ms. The three machines' clocks were up to 137 ms apart. On one machine, at 8,000 a second, none of 22,000 did, on either graph.

**More ports.** On the networks of `workloads/growth`, with 100 writers a second at each port, replans had a p99 of 236 ms at 14 ports and 313 at 100. That is 1.33
times, where 1.2 was wanted. But the 14 ports lie in two regions, so their phase is 64 ms, against 90 for the 100. In phases it is 3.7 and 3.5, and the 14 freight ports,
which span the world too, take 329. With tides the same networks gave 285 and 329, so on sparse graphs the gain is small. Exact bookings keep one lane there, and gave 85 and 109.

## What I got wrong

1. **Turns that outlast their phase made the clock fall behind for good.** That was the collapse with wide reads, and a slow port does the same. So a clock that is behind gives new turns
   in only one pair of phases in two, or in four. Powers of two need no agreement, because the sparser sets lie within the denser. My first version had no memory. But a long turn begins
   on time, so the transactions that came just then filled the phases that should have stayed empty: on dense 57 of 9,183 were still refused. A stride now stays for two of its rounds.
2. **Quiet fragments kept their row fences.** A replan then paid a round trip for the grant before it could even ask for a turn. With two lanes any fragment that is written about
   once a second now has a standing fence.
3. **A transaction waited for another's row fence without taking a turn, while it held one of its own.** A third site stood for that fence, and the other transaction needed that site's mark.
   Only the 600 ms limit on standing broke the circle. A script with ten ports showed it as two slow replans among a thousand.
4. **The lead jumped to its full length when the lanes split.** A fragment that moves to the late lane cannot be written until the present reaches where the early clock was, so all
   bookings stood for a lead. An existing script caught that. The lead now grows over half a second.
5. **A spanning writer's fence started one tick after its site's stop.** A late clock that takes turns reaches that tick only a phase later, and every booking on that voyage waited as long.
   It now starts at a stop. And a booking that has met only fences may use any stop, since the order does not matter to it. These two gave the gain in `mixed`.

The stride can hide a fault of kind 3, since it turns a deadlock into a few slow seconds. The scripts in `many_ports.rs` therefore bound the longest wait, and not a percentile.
