# A group's new row can start below a version that another member has deleted

**How it showed.** In the search for more of [this bug](new_row_version_misses_earlier_deletion.md): 4 of 10 inserts on two ports, with no fault.

**Cause.** An insert reads only its own key. So it passes the fence behind which another member deletes another row, at an earlier position. A key's own versions still always rise, so no compare-and-set goes wrong.

**Fix.** Each fragment of a group has one key under which nothing is stored. A deletion's fence covers it, and an insert reads it, so the two rules do the rest (`run/numbering.rs`).
A site's own deletions do not queue for it. In the late lane an insert needed the others' exact marks already. No format changes, but a member on an earlier release does not fence the key.

We first thought that an insert would have to wait at every fence in the fragment. Inserts at two members would then have waited for each other.

**Cost.** An insert, or a scan that runs to the table's end, meets another member's deletion. If that member is lost meanwhile, [some inserts are refused](lost_members_deletion_stops_all_inserts.md).
A block that locks a row at the leader and then deletes it asks for a second fence. A last try fences the key in any case.

**Test.** The script of this name.
