# The feed gave an insert before the delete that made room for it

**How it showed.** A box was rebooked from booking 9 to booking 1. A consumer that applied the changes to a table with the same UNIQUE got `23505` at every try.

**Cause.** A transaction's changes were in key order.

**Fix.** Deletes, then updates, then inserts. The writer decides, so that every copy gives a change the same `seq`, before an upgrade and after it.
Sorting at the reader would have renumbered stored changes under a consumer that had stopped within a transaction, and would need a whole transaction in memory.

A small update lists its writes in that order. A large one must stay in key order to be searched, so its manifest has a flag, and its pages of the feed are filled in three runs.

**Test.** The simulator's model has the order, and catches `FeedInKeyOrder`. On real nodes: `a_transaction_of_any_size_gives_its_deletes_then_its_updates_then_its_inserts` in `crates/tidemark/tests/sessions/feed.rs`.

**Cost.** A stable sort of each fragment's writes at commit. One more field in a manifest and in a saved install. No order can serve two updates that exchange a unique value.
