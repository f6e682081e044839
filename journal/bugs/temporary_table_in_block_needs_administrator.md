# A writer's `DO` could not make a temporary table

**Found by.** An independent test of sameness with PostgreSQL.

**How it showed.** `42501`.

**Cause.** DDL in a block took an administrator, whatever it was for.

**Fix.** It has the same test as a statement of its own.

**Siblings.** CREATE INDEX, TRUNCATE and DROP of such a table. A definer function or a CHECK still may not make one for a writer.

**Cost.** None known.

**Test.** `tests/defects/sql/temporary_table_in_block_needs_administrator.py`.
