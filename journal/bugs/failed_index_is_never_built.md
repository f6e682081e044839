# A failed index was never built

Found by a review of the manual's limits. If an older row's entry was too long, the index stayed unused after that row was mended.

**Cause.** Nothing took a part out of the state `failed`.

**Fix.** The write that changes or deletes such a row starts the part anew.

**Cost.** With several such rows, the building may start several times.

**What remains.** CREATE INDEX fails only for its own site's first rows, where PostgreSQL fails for any. It waits for no other port, so only `tidemark.indexes` can tell.

**Test.** `an_older_value_that_is_too_long_leaves_the_index_unused_until_it_is_mended` in `engine/indexes.rs`.
