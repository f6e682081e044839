# A consumer that was behind missed a dropped column's last values

**Found by.** An independent test of replication.

**How it showed.** The inserts came without the column, and with no error.

**Cause.** Changes were encoded under the columns of the moment of sending.

**Fix.** [The catalog's past](../slots-and-the-past.md) keeps a table's former definitions, and each change goes by that of its position.

**Siblings.** Renamed tables and columns, added columns, and dropped keys.

**Cost.** As behind PostgreSQL, a subscriber needs the old column or name until it has the earlier changes. A value that is written in the very transaction that drops its column is not sent.

**Test.** `tests/defects/consumers/slot_omits_last_values_of_dropped_column.py`, and `crates/tidemark/tests/tools/replication/migrations.rs` and `random_migrations.rs`.
