# A site's only node served on from a log that had been cut short

**How it showed.** With its last segment truncated, the node served. Acknowledged rows never reached its holder, and feed numbers
were used twice.

**Cause.** Any end of the last segment was taken for a torn write, and nothing compared the log's end with the last entry in the
store.

**Fix.** A site's only node does not open a folder whose store is ahead of its log (`check_against_log` in `store/src/folder.rs`).
After a crash the store may not show that, so each segment also records the length that it was made with, and one that is shorter
is damage at any node.

**Test.** `a_sites_only_node_does_not_open_a_log_that_is_behind_its_store`,
`a_segment_that_is_shorter_than_it_was_made_is_no_torn_write` and `tests/defects/disks/lone_node_forgets_truncated_log.py`.

**Cost.** Such a node stays down until its folder is put back or a backup is restored. That includes a copy that was made file by
file while it ran. A spare segment that was cut short [is made anew](lone_node_refuses_short_spare.md). A segment's header has
16 more bytes.
