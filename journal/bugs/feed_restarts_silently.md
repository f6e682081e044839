# The change feed started again after TRUNCATE or a rewrite

**How it showed.** A consumer that asked for what followed its last `seq` got nothing, then missed changes, and never saw the
deletions.

**Cause.** New storage has a new feed, which counts from 1.

**Fix.** The table keeps a base for each owner, which is added to the feed's numbers. The change of storage takes one number, and
asking for anything up to it gets `55T04`, so even a consumer that was up to date is told. A table that is dropped and made again
is another table, and its feed does start at 1, which was [another bug](replaced_table_leaves_gap_in_feed.md).

If an owner has had no change since the storage was made, no number is taken, and no reader misses anything. Every row, even one that a rewrite
has written, is an insert in the new feed, so that owner had no rows before and has none after.

**Test.** `a_reader_of_the_feed_is_told_of_new_storage` in `crates/tidemark/tests/sessions/new_storage.rs`.

**Cost.** After TRUNCATE or a rewrite, a new consumer cannot start at 0, as after any trimming. A new field in the table's catalog
entry.
