# A head start at the tide

**The problem.** Bookings that read several partners' exact rows keep one lane. On `dense.toml` a [tide](tides.md) must then visit all 14 ports. The links take 341 ms, but the period was
600 to 680, because each port ran its whole batch before the next could begin. A longer period makes longer batches, so the loop has gain.

## Options

| | |
| --- | --- |
| Make a second run cheaper still | [Done before](second-runs.md). It shrinks every batch, but they still add up. |
| Cut a batch into parts, and pass each on | Rejected before: a holder's second part would have to wait for its writer's first. |
| Finer steps for the period | Not built. The steps are a tenth of a period at 430 ms, so this would gain a twentieth on average. It needs longer epochs, which adapt more slowly, or an odd period at each change, which shows in the p99. |
| **Run most of the batch before the tide comes** | Built. |

A cancellation reads no other port, and a booking reads three of thirteen. So about seven in eight of a port's batch do not need the port just above it. They waited only because
the *clock* follows that port. Nothing in the two rules asks for that: the read rule checks each copy for itself.

So a site at which 48 or more transactions wait for a tide moves its clock there 40 ms before the plan says that the last upstream mark is due, provided that some upstream site has
already passed it. Those that read a port whose mark has not come wait for it, as they would for any incomplete copy. The tide turns as before, once all marks are there.

## Measured

The `wide` style on `dense.toml`, at 12,000 transactions a second, with the 42 nodes and the driver on three 8-core virtual machines. The two builds alternated, and differ in nothing else.
They have debug assertions. The first run without a head start may have shared a machine with another job. Times are in ms.

| | without | with |
| --- | --- | --- |
| period | 596, 596 | 434, 434 |
| booking p99 | 707, 607 | **432, 419** |
| booking p50 | 251, 223 | 151, 143 |
| quote p99 | 160, 70 | 59, 53 |

Each port now adds about 7 ms to the period, where it added 18. I expected quotes to pay, since a terminal that has just been answered must wait for the copies to pass its own write. They did not.
The simulator cannot show any of this, since its CPU is free. Its script checks only that the rest of a batch is answered before the readers of the port above.

Two things had assumed that a clock is never ahead of the marks that it follows. A new leader took such a site for one that had been left behind. And a transaction with a row fence could
wait for the mark of the very site that was holding its tide for that fence, so it now postpones the fence to the tide.
