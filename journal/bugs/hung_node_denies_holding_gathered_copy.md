# A node whose store hangs says that its site holds no copy of rows that are being gathered

[A seed](../last-seeds.md) found it. The read was rightly refused, but with a code that tells a client not to try again.

**How it showed.** During the retirement of a lost site, reads of its rows at one node got `55T03`. The site held that copy before and after, and the manual promises `55T02`.

**Cause.** The node's store had hung since before the rows were sealed, so its view still had them as readable. Its log went on to the step that clears the copy for its replacement.
`Run::check_still_held` sees only that the rows have been removed since the view was made, and answers as for a copy that has been dropped.

**Fix.** `Readers::note_purged` keeps whether the copy is being replaced, and the read then gets `Stop::Withheld`.

**Cost.** None.

**Test.** `an_earlier_view_calls_a_replaced_copy_withheld_and_only_a_dropped_one_not_held` in `core/src/replica.rs`. The seed holds only at its own commit.
