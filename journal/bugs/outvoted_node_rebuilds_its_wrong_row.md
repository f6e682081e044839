# An outvoted node rebuilt the same wrong row

**How it showed.** A value was changed in a follower's memory. After each `check` the node set its store aside, caught up, and
served the wrong row again.

**Cause.** It replayed its own log, whose entries in memory had the same fault. It asked for a snapshot only if that log had been
trimmed.

**Fix.** An outvoted node replays nothing up to the entry that it had applied. It takes another member's snapshot past that, and
then trims those entries from its log.

**Test.** `a_member_that_is_outvoted_takes_a_snapshot_although_its_own_log_is_whole` and
`tests/defects/disks/outvoted_node_rebuilds_its_wrong_row.py`.

**Cost.** It serves again only once another member has sent a snapshot. If it restarts before that, it replays the log from its
disk.
