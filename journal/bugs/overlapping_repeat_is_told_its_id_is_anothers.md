# An overlapping repeat was told that its id was another's

**Found by** an independent test of request ids.

**How it showed.** Two attempts inserted a parent, and then a child with the returned key. The later got `55T06`, whose hint is to take a new id.

**Cause.** Whole blocks were compared, also past an answer that differed. The simulator had found this, and its check and the manual had been widened.

**Fix.** Such an attempt is known by its first query, and gets `55T05`, as it would have had it begun later. The check and the manual are as they were before.

**Siblings.** The same rule holds for a request that waits at a Flush, and for a block that ends in ROLLBACK.

**Cost.** Another block that reuses an id, begins alike and overlaps hears that the id is used, and no longer that it is another's. The message does not say that it has committed.

**Test.** The script of this name, and `an_overlapping_attempt_that_has_been_shown_answers_is_known_by_its_first_query`.
