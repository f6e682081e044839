# Exact reads take turns

**The problem.** A summary does not help a booking whose price depends on a partner's exact room. It needs the partner's *late* mark at its own
position, and that mark is always one link old. If its clock keeps time, it never gets it.

## Options

The first three figures are from the model that proposed the design, with every booking reading one partner exactly.

| | dense, p99 in ms | |
| --- | --- | --- |
| One lane, with tides | 360 | The real core gives 369. |
| Tides in the late lane too | 486 | Worse than one lane. Not built. |
| **An order of the sites that alternates** | 140 | **Built.** The real core gives 153. |
| Deferred reads; speculation; a hub | 78 to 133 | Each gives up a promise of the brief: refusal, owner commits or the tree. Not built. |

A reader that is ordered *before* its partner need not wait for the partner's transactions, only for the partner's clock. So time is cut into phases of
one longest link. Each site has one stop in each phase, and the stops run down the order in even phases and up it in odd ones (`late/phases.rs`).
A transaction waits for the next phase in which its site comes first. No wait is a chain, so the graph does not matter.

## Where it differs from the model

The model switches the whole network between alternating and keeping time. I let each site decide alone, by demand (`late/turns.rs`). A clock that
only keeps time passes every stop anyway, so a partner needs no notice. A site stands at a stop only if one of its transactions is due there. With six
or more turns in two phases, it stays at each stop for the whole phase, so that later arrivals can use the marks that have already come. This
needs no agreement and no message, and a site with no exact readers keeps its copies fresh.

A sell-out that also reads exactly moves its fence to its turn. The model's first version let each hold the clock at its own tick, and collapsed.

## Figures

From the simulator with free CPU, as in [lanes](lanes.md). Bookings' p50 / p99 in ms.

| | one lane | two lanes | what the store chooses |
| --- | --- | --- | --- |
| exact, cluster | 42 / 121 | p99 145 | one lane |
| exact, mutual | 83 / 173 | 37 / 143 | either: it is near the threshold |
| exact, dense | 176 / 369 | 43 / 153 | two lanes |
| exact with sell-outs, dense | | 75 / 344 | two lanes |
| three partners read exactly, dense | 176 / 373 | | one lane |

A transaction whose partners are on both sides of it in the order has no good phase. It holds the clock for a chain of sites, and other turns wait
behind it. That is why the chooser counts such reads as twelve periods, and keeps one lane when they are common.
