# Disks that went back to a snapshot saved over later writes

Class: loss

**How it showed.** A data folder was emptied and filled from an older copy, as one must if it is a mount point. The site logged a gap and saved a new base, and `status` said that all was well.
`restore` and `retire --lost` then both lacked a write that had been saved.

**Cause.** Only a folder with a new inode was asked whether it lacks saved writes. A snapshot's rollback keeps every inode, so watching more files would not do.

**Fix.** The log tells. If the backup ends at an entry that the log has not trimmed and does not have, the folder is marked as put back, from the last segment that both share.
Followers look too, since by the time they lead their logs may be trimmed. A process that has seen the backup go on from its log, or has had `backup --resume`, needs no look.

**The price.** A commit in the very segment in which the two part counts as lacking. And a cluster that returns after its copy was let in with `backup --resume` now needs that command too.
From the backup alone, it is the same as the old original of a cluster that has moved, which must not save.

**Test.** `tests/defects/disks/disk_that_goes_back_saves_over_writes.py`, with one node and three.
