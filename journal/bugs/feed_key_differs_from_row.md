# The feed's key lacked its row's padding

**Found by** an independent test of the clients.

**How it showed.** A row had the `char(4)` key `'DRY '`, and its delete the key `'DRY'`. A consumer that had begun by reading the table kept the row.

**Cause.** `key` is decoded from the stored key, in which equal values are the same bytes.

**Fix.** The column's length or scale is applied to it, from format 11 on. A type that has neither [needed more](feed_key_loses_units_of_interval.md).
Taking `key` from the row would not do, since a delete has no row.

**Cost.** A consumer that has kept such keys as texts must read its table afresh after the upgrade.

**Test.** `tests/defects/sql/feed_key_differs_from_row.py`.
