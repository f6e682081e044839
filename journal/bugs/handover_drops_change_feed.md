# A handover dropped the earlier change feed

**How it showed.** A live port was retired. A consumer that was behind then got `55T04` at the heir, for a table of which that had had no copy, or only a recent one.
No site had those changes any more, though P30 promises them for an hour. The same held for a group that passed from one member to another.

**Cause.** A fill brought rows and where their feed ends, but none of the feed's pages. The port drops its own at `settled`.

**Fix.** A fill now sends the feed after the rows (`core/src/leader/control/change/fill.rs`), to every new copy, and to a new writer even if it had a copy.
The holder first learns from the stream where each strand stands, as before. The pages then come latest first, and it takes one only if that ends just where its own
feed begins (`Feed::prepend`). So a reseed, a trim or a new leader in between can shorten a feed, but cannot leave a hole in it. A long value travels in pieces.
A change that falls back from the fence no longer tells the holder again where the feeds stand, since that made it drop them.

**What is left.** A holder that is reseeded still loses the feed up to there (X18). An heir [is now sent it again](reseeded_heir_lacks_feed.md).

**Test.** `tests/defects/placement/handover_drops_change_feed.py`, and `a_groups_feed_passes_whole_to_its_next_member_although_the_change_falls_back`.
`retire_and_apply.py` now wants the whole feed at the heir.

**Cost.** A fill takes longer by the feed: at the default pace, by reckoning, at least 140 s for a full gibibyte.
An heir is sent the feeds that it has already too. The changes that were sent count against the holder's size limit, [each in the order of its time](filled_feed_pushes_out_later_changes.md).
A fill's chunk has two more optional fields, in messages and in the log, and a site's state has one. A node of an earlier release skips them, and lacks the earlier feed as before.
