# A rewrite of a unique column stops a subscriber

**Found by** an independent test of the fixes to slots and locks.

**How it showed.** `USING rank * 2` went as updates, one of which took a value that another row still had. d35c3701 sent a `TRUNCATE` and inserts, which passed.

**Cause.** `Renewal::sending` chooses updates even if a unique index has a column whose values change. It is a new way to `handed_unique_value_stops_subscriber`.

**Still open.** No fix has been tried. A reload would avoid the collision, but erases any row that only the subscriber has, whereas this stop loses nothing.

**Test.** `tests/defects/consumers/rewrite_of_unique_column_stops_subscriber.py`, expected to fail.
