# A lost member's deletion stops all inserts

**Found by** an independent test of recent fixes.

**How it showed.** A group's member was killed during a DELETE. The other could then insert none of the group's rows into that table. After an UPDATE, only the one row was blocked.

**Cause.** A deletion fences the fragment's `deletions_key`, which every insert reads, since a new row's `_version` starts above all that were deleted there.

**Open.** No fix has been tried. The key stays, because [without it a `_version` can be wrong](group_row_version_misses_other_members_deletion.md), and this is only a refusal.

**Test.** `tests/defects/core/lost_members_deletion_stops_all_inserts.py`, which is expected to fail.
