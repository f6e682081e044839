# A site lost at `switch` lost writes that a dropped copy had

**How it showed.** From reading, and then in the simulator. A change moved a copy from one site to another. The owner's last write reached only the first, and the owner
was lost at `switch`. `retire` kept the new copy and erased the other, against P121.

**Cause.** A dropped copy was [kept](site_lost_at_switch_takes_dropped_copies.md) only if the rows had no holder. How far its site's stream had got says nothing of it, since a writer that has settled leaves those rows out.

**Fix.** A site notes how far the stream is known to have brought its dropped copies: up to its own switch, and then up to each packet that has a row of them
(`Inbox::received_of_dropped`). If that is beyond every holder's end, the dropped copy is the one that is kept (`with_stream_ends`). It counts as incomplete.

**Test.** The two `a_dropped_copy_that_...` tests in `crates/simulator/tests/promises/retirements.rs`. The second shows that a further stream alone does not win.

**Cost.** A new field in the saved state, the agreed ends and a node's status.

**Not covered.** These still keep the new holder's copy, and `retire` calls it older: a group with other members, whose writes the dropped copy may lack, and a site that has
adopted `settled` and so has dropped its copy. A relay that has settled before the writer also leaves the rows out. If the writer then bypasses it, a dropped copy
that is kept can lack writes from in between. It is named as incomplete in any case.
