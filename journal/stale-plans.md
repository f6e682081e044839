# Bookings that use a replaced berth plan

**The problem.** A replan is acknowledged at one port, and a booking that starts afterwards at another port still uses the old plan. That is
serializable, since the booking is earlier in the order, but it costs money.

With two lanes it should not happen: a replan commits a [lead](lead.md) ahead, and is answered when its own site's present has passed it. Every other
present is then past it too, if clocks and links are healthy. With one lane, a lazy holder is simply a link behind.

## Options

| | |
| --- | --- |
| Always run two lanes | On an acyclic graph every replan would wait for a lead, and no booking would gain. It also rests on wall clocks. |
| Make every copy of plans eager | Bookings that read a plan would wait behind its fences. |
| **Hold the answer until each holder says that it is past the write** | Only the replan waits. It needs no clock. |

The third is `await_holders = ["berth_plans"]` (491a2a5). Changes to the schema already waited in this way, so both now use one small type
(`leader/commit/spreading.rs`). Each ping already says how far the writer's rows are visible at the holder, so there is no new message. A holder that is out of reach is
not waited for, and a slow one for 2 s at most, because the write has committed and can no longer be refused.

## Figures

From the simulator with free CPU, as in [lanes](lanes.md): the share of bookings with a stale plan, and a replan's median wait in ms.

| | lanes | stale | with the setting | replan, without and with |
| --- | --- | --- | --- | --- |
| cluster | two | 0.00% | 0.00% | 257, 411 |
| mutual | two | 0.00% | 0.00% | 290, 426 |
| dense | two | 0.00% | 0.00% | 772, 730 (the lead differed) |
| acyclic | one | 12.59% | 0.00% | 3, 169 |
| cluster, exact | one | 1.16% | 0.00% | 41, 195 |
| dense, exact | two | 0.01% | 0.00% | 817, 750 (likewise) |
| dense, three partners | one | 0.48% | 0.00% | 158, 452 |
| cluster, with exact and spanning bookings | two | 3.29% | 0.00% | 362, 297 (likewise) |

It costs about 150 ms, where the model gave 50 to 75. The model's holder reports its clock as it passes. Ours waits for the writer's mark to
arrive, and then for its next ping. A holder could say more, sooner, by leaving out the mark, but its read-only transactions might then still miss the write.

## Every graph with every style

`tidemark bench --every-receipt` ran each of the four graphs with each of the seven styles, at `d253b174` and again at about `8d3624e2`. Each run had one node a site, 400 transactions a second for 8 s, and no fault.
None of the 56 runs counted a stale plan or a refusal. Each judged about 900 bookings.
