# An overtaken packet made a dropped copy with a hole seem the best

**How it showed.** In the simulator. At `switch`, a writer sent two rows to a site that was dropping its copy. The first packet was lost, and the second was delayed. The writer settled and sent the first record again,
now without its row. Then the second packet came, and the writer was lost. `retire` kept the dropped copy, and so lost the first row, which the new holder had read (P121).

**Cause.** A packet with a row of a dropped copy [counts as proof](dropped_copy_wins_though_not_whole.md) that none was left out before it. That holds only if packets are taken in the order in which they were sent.

**Fix.** A site that is dropping a copy at `switch` ignores a packet that was sent before one that it has taken (`Contacts::take_in_order`). The writer sends those records again.

**Test.** `a_packet_that_is_overtaken_leaves_no_hole_in_a_dropped_copy_that_is_kept` in `crates/simulator/tests/promises/dropped_copies.rs`.

**Cost.** A repeat, in that case alone.

**Later.** Only the leader remembered the order, so its successor took the late packet, and the copy with the hole counted as the furthest. The log now has when each such packet was sent
(`Inbox::newest_packet`), and an overtaken one proves nothing of a dropped copy. That is one optional field in a log entry and one in the saved state.
The test is `a_packet_that_is_overtaken_leaves_no_hole_though_it_comes_to_a_new_leader`.
