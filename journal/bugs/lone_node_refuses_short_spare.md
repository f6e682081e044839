# A site's only node did not start if its empty spare segment was cut short

**How it showed.** The last file in `raft-log`, which had no frames, was truncated. The node refused to start, although nothing was lost.

**Cause.** Recovery could not tell that file from one that had acknowledged frames, and [must refuse those](lone_node_forgets_truncated_log.md).

**Fix.** A segment is made with the word `unsealed` in its first block, and that word is erased, durably, before the next segment gets its first frame.
So a damaged last file after an unsealed one has never held anything, and is made anew. That holds after a crash too. If the word is damaged, or an
earlier release made the segment, the node refuses as before.

**Test.** `tests/defects/disks/lone_node_refuses_short_spare.py`; `a_damaged_spare_is_made_anew_and_a_segment_that_has_been_used_is_not`.

**Cost.** One more synced write of 4 KiB each time the log moves to a new segment, and 8 more bytes in a segment's first block.
