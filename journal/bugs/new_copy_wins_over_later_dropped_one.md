# A site lost at `switch` lost writes that a dropped copy had

**How it showed.** From reading, and then in the simulator. A change moved a copy from one site to another. The owner's last write reached only the first, and the owner
was lost at `switch`. `retire` kept the new copy and erased the other, against P121.

**Cause.** A dropped copy was [kept](site_lost_at_switch_takes_dropped_copies.md) only if the rows had no holder. How far its site's stream had got says nothing of it, since a writer that has settled leaves those rows out.

**Fix.** A site notes how far the stream is known to have brought its dropped copies: up to its own switch, and then up to each packet that has a row of them
(`Inbox::received_of_dropped`). If that is beyond every holder's end, the dropped copy is the one that is kept (`with_stream_ends`). It counts as incomplete.

**Test.** The two `a_dropped_copy_that_...` tests in `crates/simulator/tests/promises/dropped_copies.rs`. The second shows that a further stream alone does not win.

**Cost.** A new field in the saved state, the agreed ends and a node's status.

**Later.** A review found that this fix could [keep a copy that was empty or had a hole](dropped_copy_wins_though_not_whole.md). [A group's copy](groups_dropped_copy_loses_to_member.md) is now kept too.
A site that has already settled was [mended last](settled_site_drops_write_that_it_has_read.md).
