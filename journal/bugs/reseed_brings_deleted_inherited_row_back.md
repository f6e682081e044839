# A reseed brought a group's deleted row back

**Found by** an independent test of old disks.

**How it showed.** N deleted a former member's row while it was cut off from M. A holder collected that deletion, and then lost a few seconds of its disk. M's reseed brought the row back for good.

**Cause.** Every reseed from the start sent [all that its writer had inherited](rolled_back_holder_lacks_filled_rows.md), and the holder cannot tell which of those versions it has had.

**Fix.** The writer can tell (`Lack`). A holder that still has the record which follows the last change of placement has all inherited and filled rows, and is sent only what was streamed.
One that has gone back further is sent all, but a change waits until every member has the deletions from before it. Such a holder also keeps all deletions until its reseeds have ended.

**Siblings.** A present member's own rows from before the holder's fill came back in the same way, by reading. We first meant to go by the holder's `lost_rows`, but a disk from the switch lacks a former writer's last rows without that.

**Left, by reading.** All is still sent while a change is under way. And a holder above two members that are cut apart can collect one's deletion while it waits for the other's reseed. Neither was staged.

**Cost.** None.

**Test.** `tests/defects/recovery/reseed_brings_deleted_inherited_row_back.py`.
