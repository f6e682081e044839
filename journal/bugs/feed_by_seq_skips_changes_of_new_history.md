# A feed takes a `seq` that is past its end

**Found by** an independent test of the stated limits.

**How it showed.** After the folders were put back from a copy, or in a cluster that was filled anew, a consumer at change 10 got no rows until the new history had passed 10. It missed those changes in silence.

**Cause.** Such a `seq` was always taken for that of a node which is further on.

**Fix.** The read then [waits for that feed](true_seq_is_called_another_history.md) to reach a position half a second after its start, by which it has all that any node had shown. If the `seq` is still past the end, it gets `55T04`.
To refuse at once would send a consumer back to its start whenever it changed nodes. A leader's run cannot wait so, and refuses only where its site alone writes the rows.

A cursor past the end has a position, so it is refused as soon as the read has reached that. It used to be taken until the feed's next change.

**Cost.** At a node that is behind and stalled, such a `seq` gets `55T02`, and not an empty answer. An empty answer by `seq` takes one more seek. [What a number cannot show](feed_by_seq_misses_what_takes_no_number.md) is still open.

**Test.** `tests/defects/core/feed_by_seq_skips_changes_of_new_history.py`, and `a_cursor_notices_that_the_data_folder_was_put_back_from_a_copy`.
