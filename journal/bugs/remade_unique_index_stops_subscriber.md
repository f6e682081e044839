# A migration that made a unique index again stopped a subscriber

**Found by.** An independent test of the latest fixes.

**How it showed.** With the constraint dropped and added in their transaction, updates were sent in an order in which two rows shared a value.

**Cause.** [A handover](../handed-unique-values.md) was found by the giver's deleted entry. A dropped index is not checked, and a new one has no older entries.

**Fix.** A transaction that has added a unique index compares its updated rows with what they were, once all its statements have run (`sql/src/ddl/handovers.rs`).
Only rows that would collide are marked. After a rewrite, the new index's columns are compared with those of the former storage.

**Siblings.** Updates before, between and after the two steps, swaps, and an index that is only added.

**Left.** A transaction that neither has nor adds the index cannot know of the subscriber's.

**Cost.** Such a migration reads its updated rows once more. An administrator's commit of rows looks whether its scratch is empty.

**Test.** `tests/defects/consumers/remade_unique_index_stops_subscriber.py`.
