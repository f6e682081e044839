# DDL changes a table that a loop is reading

**Found by** [an independent check](../checking-the-new-ways-to-write.md), beside PostgreSQL 15.

**How it showed.** In a `DO` block, TRUNCATE, `ALTER TABLE` or `DROP TABLE` passes inside a `FOR` loop over that table. PostgreSQL gives `55006`. With each of them the loop still got all of 5,000 rows as they had been.

**Cause.** DDL in a block is held against the session's cursors, and not against the block's own loops.

**Fix.** While a loop or a query runs under a `DO`, its tables count among those of the session's cursors.

**Siblings.** `FOR ... IN EXECUTE`, DDL in a called function, a table that the block has made, and `PERFORM f() FROM t`.

**Later.** An independent test found that a table under `WHERE false` counted too, although PostgreSQL never opens it. Now it does not.
Nor does a side of a join that `ON false` leaves no row from. One that PostgreSQL plans away for another reason still counts.

**Cost.** Such a block now gets `55006`, as in PostgreSQL.

**Test.** `tests/defects/sql/ddl_changes_table_under_loop.py`, and `tests/sql/called_ddl.slt`.
