# The test of altered detours changed a field that relays are meant to write

**Found by** the simulator's tests, after two changes that each passed alone had made pings longer.

**How it showed.** `nothing_that_a_relay_has_altered_is_taken_in` failed every time: P2 heard P0.

**Cause.** The test was wrong. It flipped the last of a ping's 234 bytes, which is `Detoured::format`, from 11 to 10. That field is outside the seal, since each relay raises it to the format that it has in force. The ping, its sender and its way were as sent, so it was taken in. One counter picks the byte for messages of every length, and the test had passed only while that missed this byte: it failed from 34 of 50 starting values. The first guess, a collision in the simulator's checksum, was wrong.

**Fix.** The test passes over a flip that changes only that field, as it did over one that changes nothing. So every sealed message now has its way or its cargo altered. Its assertion, timing, workload and seed are the same. It passed from each of 200 starting values.

**Test.** The same, in `crates/simulator/tests/promises/many_ports/detours.rs`. It also asserts that the byte left out is the format.

**Cost.** None. The product is unchanged.

**It led to** [another fix](relay_lowers_format_of_detour.md), since a relay could also lower the field.
