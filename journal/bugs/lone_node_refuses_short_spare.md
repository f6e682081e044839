# A site's only node does not start if its empty spare segment is cut short (open)

**How it showed.** After a graceful stop, the last file in `raft-log`, which had no frames, was truncated. The node refused to start, named the file, and deleted nothing.

No numbered promise is broken, since the site's only disk is damaged. But nothing was lost, and the site is down until an operator acts.

**Cause.** `Replay::read` (`store/src/log/recovery.rs`) cannot tell that file from one that had acknowledged frames, and [must refuse those](lone_node_forgets_truncated_log.md).

**What was tried.** No fix. After a crash none is safe without a synced record, outside the segment, that it has come into use. After a graceful stop, a record of where the log ended would do.

**Test.** `tests/defects/disks/lone_node_refuses_short_spare.py`, expected to fail.
