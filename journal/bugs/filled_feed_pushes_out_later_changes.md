# A filled feed pushed out later changes

**How it showed.** In the simulator, a group whose feed was at the size limit passed to another site. That site then answered `55T04` for its own table's changes of the last seconds,
and kept the group's older ones. A site is to drop the oldest first (P30). It came with [the fills that bring a feed](handover_drops_change_feed.md).

**Cause.** The pages of a fill were counted as new, in the open segment. So all that the holder had was dropped before them. And a segment is dropped up to where each strand stood when it was closed,
so the first such segment took the whole filled feed with it, while the others went on counting its bytes.

**Fix.** Each page is counted with the first segment that has a change as late as its own, or in a new one before that, and is dropped with it (`Feed::count_in_their_time`).

**Test.** `a_full_feed_that_is_filled_in_loses_its_oldest_changes_and_pushes_out_no_later_ones`.

**Cost.** A site's state has more segments, each small, until the filled changes have expired. No format changes.
