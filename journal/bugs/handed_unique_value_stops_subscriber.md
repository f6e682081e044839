# A unique value that went from one row to another stopped a subscriber

**Found by** an independent test of replication.

**How it showed.** The taker's update was sent first if its key was lower, and a subscriber with that index refused it for good.

**Cause.** A feed has a transaction's updates in key order, and no old values.

**Fix.** The writer marks such a taker, and a slot [sends it after the other updates](../handed-unique-values.md). It begins with format 13.

**Siblings.** Chains, swaps, rows that are deleted and inserted again, and [rewrites](rewrite_of_unique_column_stops_subscriber.md).

**Cost.** A row in the middle of a chain or a swap is sent as a delete and an insert. If deletes or inserts are not published, it goes as an update, which can still collide.

**Test.** `tests/defects/consumers/handed_unique_value_stops_subscriber.py` and `swapped_unique_values_stop_subscriber.py`.
