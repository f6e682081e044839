# Behind a fast clock, a write misses those of a port that counts as silent

**Found by** an independent attempt to break [the fix for exact readers](exact_reader_misses_write_behind_fast_clock.md).

**How it shows.** A's clock is 1 s ahead and all that it sends is 200 ms late. B's uplink then slows by 1.5 s. Of 223 writes at B, 138 missed a sale that A had answered. None did before that, or with a right clock.

**Cause.** Once B's pings have had no echo for 450 ms, `must_ask` (`leader/commit/currency.rs`) goes by the clocks, although A's stream still comes.

**Fix.** A transaction that no assurance covers asks the writer even if that is silent or has just been. It needs that writer's marks in any case, so beside a port that is really lost it was refused before too.
Asking only for exact readers would not do: a plain booking could miss a sell-out in the same way.
By reading, an assurance that came after the transaction could also end its wait too soon, since the clocks capped its floor. What the writer has said of its answers now counts too.

**A wrong guess.** We had expected that asking would stop bookings at each failover. No simulated script on failovers or outages fails by it.

**Cost.** If a writer's stream comes but its pings echo nothing, writes that read its rows wait once the last assurance has ended, and get `55T02` after 2 s. That is so behind a one-way cut, until a detour is found.

**Left.** The clocks still decide for the reads that are promised to go on beside a lost writer (`outlasts`): of eager copies, of rows that witnesses can carry, and under `leave_behind = false`.
No fix is possible there. The writer cannot be asked, and a holder gets the same messages whether it is dead, or has answered a write at a tick that its fast clock put ahead. This has no script.
That was wrong for the first two: [they were fixed later](../freshness-as-a-rule.md#what-replaced-the-clocks).

**Test.** The script of this name, and `no_booking_misses_the_sell_out_of_a_silent_writer_whose_clock_is_ahead`, which misses it under the planted `TrustWallClocks`.
