# Completing a lost site's change could erase the stamp of a reseed

**Who found it.** An independent reading of [the stamps](lying_node_stops_other_sites.md). It has not been shown on real nodes.

**Cause.** A holder logs the rows of a lost site's change as if it had received them, with no tenure and no stamp. A reseed leaves a stamp without a tenure, which that event replaced. A writer on old disks would then take the holder for a liar.

**Fix.** An event with neither leaves the stamp of the same record alone (`Inbox::receive_through`). It costs nothing.

**Test.** `the_stamp_of_a_reseed_stays_until_the_writer_sends_another` in `crates/core/src/site/inboxes.rs`.
