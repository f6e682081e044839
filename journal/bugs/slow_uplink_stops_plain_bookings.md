# Behind a very slow uplink, plain bookings wait or are refused

**Found by** an independent attempt to break [the fix for exact readers](exact_reader_misses_write_behind_fast_clock.md). That fix caused it.

**How it shows.** The clocks agree. With all that B sends 1.5 s late, a booking that reads `free > 0` of A's row takes 693 ms. At 3.2 s all get `55T02`. Before that fix both took 185 ms.

**Cause.** An assurance counts from the ping that it echoes, so it has ended when it comes. With none, `must_ask` (`leader/commit/currency.rs`) has every booking ask over the slow link.

**Open.** Two fixes were given up on paper.
- Have such bookings go by the clocks again. B gets the same pings if it is A's link that is slow and A's clock is ahead by as much, and a booking could then miss a closing. That is worse than a refusal.
- Date the assurance by A's monotonic clock, as measured before the link slowed. Rates may differ by 5%, so that is good for under 20 s, and a new leader has no such measure.

**Why no fix is possible.** Take two runs with a round trip of 3.4 s. In one the clocks agree and B's uplink is slow. In the other A's uplink is slow, and its clock is ahead by as much. B gets the same messages at the same times.
In the second, A answers a closing within 1.8 s, as it must, and B hears of it 1.5 s later. A booking that begins in between must not commit at once. B cannot tell the runs apart, so it may not in the first either.
Local bookings would take a longer wait for every closing, or trust in the wall clocks. The fix that caused this stays, since it ended a wrong answer.

**Looked at again,** once [silence followed the line](../slow-is-not-lost.md). An assurance could last for the round trip and half a second. But each closing at every writer would then wait that long for a slow holder, and past
1.8 s from a round trip of 1.3 s. That spreads one port's line to all the others, so it was not built. The script gives 704 ms and five refusals, as before.

**A third look** found no gap in that argument. A witness does not help, since the script has two sites and the slow one's pings are late for any. Of three promises one would have to go: a closing is seen everywhere once it is answered,
it is answered within 1.8 s, and no wall clock is trusted. `allow_stale` gives up the first for the tables that it names.

**A fourth look** began from the thought that such a booking commits at a port that is cut off, and so should at one that is only slow. **That thought was wrong.** One run each, median of three, in ms:

| B's uplink | a booking of B's own rows | one that also reads A's `free > 0` | the same under `allow_stale` |
| --- | --- | --- | --- |
| sound | 1 | 3 | 1 |
| 1.5 s late | 4 | 684 | 2 |
| 3.2 s late | 2 | `55T02` | 4 |
| cut | 4 | `55T02` | `55T02` |

So a slow port is never served worse than one that is cut off. What is left on paper is the second fix above, which would put the waiting off for under 20 s and then fail in the same way. It was not built.

**Test.** The script of this name, which is expected to fail.
