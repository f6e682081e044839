# A lost member's write was erased from a group's dropped copy

**How it showed.** In the simulator. A change dropped a site's copy of a group's rows. One member's last write reached only that copy, and the member was lost at `switch`. `retire` kept another member's copy, against P121.

**Cause.** A dropped copy was [kept](new_copy_wins_over_later_dropped_one.md) only for rows with one writer, since it may lack what other members have written.

**Fix.** It lacks nothing of theirs unless one of them has settled, so it is now kept if none has (`with_stream_ends`). Until the rows are gathered the members count it among their holders, so that it gets
all that they still owe it. Streams go direct meanwhile, since a relay that has settled would leave those rows out.

**Test.** The two `a_groups_dropped_copy_...` tests, and `a_surviving_member_keeps_its_writes_that_had_yet_to_reach_a_groups_dropped_copy`, in `crates/simulator/tests/promises/dropped_copies.rs`. None stages a reseed of that copy.

**Cost.** No relays are used while such a retirement has a leftover. If a member has settled, its copy still wins: it then [has all that was read](settled_site_drops_write_that_it_has_read.md).
