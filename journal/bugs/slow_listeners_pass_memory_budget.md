# Listeners that did not read took a node past its memory budget

**Found by** an independent test of the store at its limits.

**How it showed.** 4,500 stalled listeners took twice a budget of 1,280 MiB after 700 KB of notifications. They now take 33 MiB.

**Cause.** Each decoded a page of the feed for itself, and kept that and a copy while it waited for its socket.

**Fix.** A listener writes only for as long as its socket takes the bytes at once. It drops the rest before it waits, and remembers its place, which may be inside a row.

**Siblings.** Every notification woke every listener, and each decoded it. Now the node decodes it once and keeps the last 8 MiB by channel (`session/src/hearing.rs`).
Only that channel's listeners wake, and a stalled one not at all. A listener whose channels are quiet moves on without reading, so a flood on another cannot make it miss anything.

An independent test of clients found that too, as `idle_listeners_stall_node_for_other_channel`. Among 6,000 listeners, one notification took 1,100 ms of CPU, and now takes 1.3.

**Cost.** Up to 8 MiB at a node that has listeners. One that is further behind still reads the feed for itself, and reads a page again whenever its socket fills.
A role that loses its right to the site now loses an idle listener at that listener's next notification, and not at anybody's.

**Test.** The script of this name, the tests in `hearing.rs`, and `a_listener_that_stops_reading_falls_behind_what_its_node_keeps_and_still_hears_all_in_order`.
