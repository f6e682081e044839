# A gap at a port that had left a group was never closed

**Found by** an independent test of backups.

**How it showed.** Nothing after the gap could be restored, while `status` said that all was well.

**Cause.** The port's new base lacks the group's rows, and no member had a base that was as new.

**Fix.** A site that writes rows which have a former writer saves a base under each new placement.

**Cost.** Those bases.

**Test.** `tests/defects/backups/gap_after_leaving_group_is_never_closed.py`.
