# A lost member's deletion stops all inserts

**Found by** an independent test of recent fixes.

**How it showed.** A group's member was killed during a DELETE. The other could then insert none of the group's rows into that table. After an UPDATE, only the one row was blocked.

**Cause.** A deletion fences the fragment's `deletions_key`, which every insert reads, since a new row's `_version` starts above all that were deleted there.

**Fix.** The key stays, because [without it a `_version` can be wrong](group_row_version_misses_other_members_deletion.md). But the fence names the rows that may be gone.
Once its writer is silent, the site logs that new rows start 2^22 above the highest of their versions, and that takes the key out of the fence (`leader/commit/lost_deletions.rs`).

**Cost.** A new event, in format 11, and the jump.

**Left.** [A table's first deletion](lost_members_first_deletion_stops_all_inserts.md), a fence over more than a page of rows, and one over the whole fragment, which may cover the new row itself.

**Test.** The script of this name. It used to kill the member after a sleep. It now pauses it once the fence shows, and tries again if the fence does not stay.
