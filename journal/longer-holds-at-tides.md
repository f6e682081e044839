# Longer holds at tides

**The problem.** `wide` at 25,000 a second had 11 to 12% of its bookings refused.

**Why.** Every port reads every other's exact rows, so the ports' batches [run in a chain](tipping-over.md#conflicting-bookings-alliances), and a booking low in the order waits for about two rounds. At that load
those waits are over 1.2 s, at which the door took the crowd for an excess. With the door out of the way it was worse: a hold at a tide ended after 600 ms, and the clocks fell nearly 3 s behind.
We take it that rounds outlast that hold, and that whole batches then miss their tides. That was not traced.

**The choice.** A site holds a tide for up to 800 ms, the period may be as long, and the door lets a crowd wait for 1.7 s.

On 32 quiet cores, with 2 million records, for 7 s after 6. Every run is here. The trial builds' switch for the hold also set that of the two lanes' clocks, which stays at 600.

| hold; longest period | the door's threshold | bookings refused, in percent | of those, `55T02` |
| --- | --- | --- | --- |
| 600; 600 | 1.2 s, as it was | 14.5, 7.6 | 6, 2 |
| 600; 600 | 1.5 s | 3.9, 6.7 | 0, 478 |
| 600; 600 | 1.7 s | 8.4, 22.3 | 3,127, 5,779 |
| 600; 800 | 1.5 s | 5.1, 0.6, 14.6, 16.3 | 0, 0, 7,081, 513 |
| 600; 800 | 1.7 s | 5.3, 47.3, 33.0 | 1,304, 17,840, 14,542 |
| 800; 800 | 1.5 s | 7.7 | 0 |
| **800; 800** | **1.7 s** | **2.6, 0.1, 0.6, 0.3** | 17, 58, 0, 0 |

At 21,000 a second the first row refused 2.5%, nearly all at the busiest port, and the fourth none. At 30,000 the fourth and fifth refused 16%. The last row ran at neither rate.

**So the aim of 0.1% is missed at 25,000,** which is at this machine's limit for `wide`.

## What failed

- We guessed that the longest period was the cause. Raising that alone made the collapses deeper.
- We guessed that the busiest port's door closes since local writes meet the queue of a batch. Excusing those showed no gain, and was taken out. The second call of the benchmark had it in all runs but one.

## What it costs

Beside a late port, a site whose writes are starving holds its clock for 200 ms longer. A crowd that waits for other ports is held back later, so past the limit more of its refusals may be `55T02`.
