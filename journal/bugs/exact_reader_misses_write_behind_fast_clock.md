# Where clocks differ, an exact reader of a late row can miss an answered write

**Found by** an independent reading of the manual's limits (L27).

**How it shows.** A's clock is 1 s ahead, and all that it sends is 200 ms late. Of 10 writes at B, 10 missed a sale that A had answered.

**Cause.** The reader [allows for the writer's lead](booking_uses_late_row_after_its_closing.md), and takes a ping to have been sent in the middle of its round trip.

**Tried.** Taking it to have been sent at the start, which is safe however the delay is divided. That failed none of 146 simulated scripts on lanes, hot rows and freshness that passed without it.
It was not kept, and not run on real nodes. Every exact reader would wait one more link even where clocks agree, and the gap after a jump or a silence would stay.
This script would also need the lead to exceed the plan's round trip, so that a port with a slow uplink would wait for all of that delay.

**Fix.** Every ping says how far its site has answered. A reader that no assurance covers goes by the first that echoes a ping sent after it came, and has one sent at once (`leader/contacts/questions.rs`).
It does not ask about a copy on a backedge whose writes must all have come, since that would cost an upstream reader a round trip for nothing.

**What failed.**
- For such a copy we first had the reader pass the writer's latest mark. A writer whose clock runs free stays ahead for good, and 3 seeds of 33 got stuck.
- Giving a reader no turn before the answer is due. Turns were then handed out further ahead than the clocks could keep to: a wait of 1.17 s became 1.68 s.
- Counting from `arrived`, which a row's queue resets. Only one block then got the row at each turn.

**Cost.** About one more link for each exact reader of a busy port. No cheaper way exists: a fast clock behind a link that is slow one way gives the same pings as a right one.
A reader of a near, quiet port waits less: 15 ms in `near_booking_waits_for_far_port`, from 60. Pings have two more optional fields, and up to 200 more a second go each way while such readers come.
An older writer's pings give its time instead, at their usual pace.

**Left.** The clocks went on deciding [while the writer was silent](exact_reader_misses_write_of_silent_writer.md), [at a handover](exact_reader_misses_write_at_handover.md) and [under `max_lag = 0`](max_lag_zero_misses_write_behind_fast_clock.md).
Those entries have the later fixes, and what they leave.
The fix also [stops plain bookings behind a very slow link](slow_uplink_stops_plain_bookings.md).

**Test.** The script of this name, and `an_exact_reader_allows_for_a_writer_whose_clock_is_ahead`, which also has a jump, and a link too slow for any assurance. Each case misses writes under the planted `TrustWallClocks`.
