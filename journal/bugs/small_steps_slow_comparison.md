# A comparison in very small steps outlasted the simulator's minute

**How it showed.** Seed 97000629, at `415c2f8e`: 60 s after the heal, a site had not finished comparing its copies. With the limit raised to 600 s for one run, the seed passed every check.
Seed 98309104 failed, and passed, in the same way. The limit was left as it is.

**Cause.** A comparison asked about one range of a feed at a time, and each took a round trip to the writer. That seed's ranges have three changes. A real node's have 8,192.

**Fix.** Once a range has been full, a check asks about the next three too (`Walk::ask`). Each is judged as before, and in order. Those that were asked ahead
are forgotten if a range must be asked about again, or ends elsewhere than was foreseen. A pass in the background keeps to one range at a time, and to its pace.

**Test.** `a_check_does_not_take_a_round_trip_for_each_range_of_a_feed` in `simulator/tests/promises/stalls.rs`.

**Cost.** During `tidemark check`, a node may have four times as many ranges waiting to be hashed. The time still grows with the length of the feed, but a quarter as fast.
