# A rewrite of a unique column stopped a subscriber

**Found by** an independent test of the fixes to slots and locks.

**How it showed.** `USING rank * 2` went as updates, one of which took a value that another row still had. d35c3701 sent a `TRUNCATE` and inserts, which passed.

**Cause.** `Renewal::sending` chose updates even if a unique index has a column whose values change. It is a new way to `handed_unique_value_stops_subscriber`.

**Fix.** If a rewrite's transaction changes any unique value, [all rows are deleted and then inserted](../handed-unique-values.md). A reload would erase rows that only the subscriber has, and fail under its foreign keys.

**Siblings.** Updates that hand values over before or after the rewrite.

**Cost.** Such a rewrite reads the table twice more, to see whether the values have changed. It needs a publication of deletes and inserts.

**Test.** `tests/defects/consumers/rewrite_of_unique_column_stops_subscriber.py` and `swapped_unique_values_stop_subscriber.py`.
