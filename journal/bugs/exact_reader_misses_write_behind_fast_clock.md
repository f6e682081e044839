# Where clocks differ, an exact reader of a late row can miss an answered write

**Open.** Found by an independent reading of the manual's limits (L27).

**How it shows.** A's clock is 1 s ahead, and all that it sends is 200 ms late. Of 10 writes at B, 10 missed a sale that A had answered.

**Cause.** The reader [allows for the writer's lead](booking_uses_late_row_after_its_closing.md), and takes a ping to have been sent in the middle of its round trip.

**Tried.** Taking it to have been sent at the start, which is safe however the delay is divided. That failed none of 146 simulated scripts on lanes, hot rows and freshness that passed without it.
It was not kept, and not run on real nodes. Every exact reader would wait one more link even where clocks agree, and the gap after a jump or a silence would stay.
This script would also need the lead to exceed the plan's round trip, so that a port with a slow uplink would wait for all of that delay.

**What a whole fix needs.** The reader asks the writer how far it has answered, which takes a round trip and no clock. Under `"carry"` the witnesses would have to answer for a lost writer.

**Test.** The script of this name, which is expected to fail.
