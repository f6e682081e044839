# A link that is cut again and again gets writes refused

**Found by** cutting one link four times in a row [over real TCP](../slow-is-not-lost.md#measured), and then in the simulator: within six cuts of 400 ms, or at the twentieth of a second.

**Cause.** Every gap in the pings counted as the link's noise. After four, the search for a detour waited for one and a half times the longest, which is past the moment at which writes are refused.
The later search made the next gap longer still. It came with [the bounds on repair](../bad-lines.md), and so is a regression from `9dc97aed`, by reading.

**Fix.** Gaps put the search off only as far as the latest round trip is above the usual one. Jitter shows there, and a clean cut does not.

**What was not kept.** Leaving out the gaps that a detour had ended. A short cut ends by itself before its detour has proved needed.

**Not shown.** Five patterns of cuts over real TCP, on six ports with few bookings, refused nothing even before the fix. So only the simulator shows the gain. With the fix, 14 cuts of 400 ms and 5% of lost packets refused nothing over real TCP. On a line that loses packets but keeps its round trip, searches may now be more frequent, at their slowest pace.

**Test.** `a_link_that_is_cut_again_and_again_costs_no_refusal`, in the simulator's `many_ports/detours.rs`. Each of its three patterns failed before.
