# DDL changes a table that a loop is reading (open)

**Found by** [an independent check](../checking-the-new-ways-to-write.md), beside PostgreSQL 15.

**How it shows.** In a `DO` block, TRUNCATE, `ALTER TABLE` or `DROP TABLE` passes inside a `FOR` loop over that table. PostgreSQL gives `55006`. With each of them the loop still got all of 5,000 rows as they had been.

**Cause.** DDL in a block is held against the session's cursors, and not against the block's own loops.

**Test.** `tests/defects/sql/ddl_changes_table_under_loop.py`, which is expected to fail.
