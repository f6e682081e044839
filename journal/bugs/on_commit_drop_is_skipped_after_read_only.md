# ON COMMIT was skipped in a block that had turned read-only

**Found by** an independent test of temporary tables.

**How it showed.** After `SET TRANSACTION READ ONLY`, a table with `ON COMMIT DROP` and the rows of one with `DELETE ROWS` outlasted the COMMIT.

**Cause.** Only the last statement was asked whether the block could have written.

**Fix.** Any statement that could write is enough.

**Siblings.** READ ONLY under a savepoint.

**Cost.** None.

**Test.** `tests/defects/sql/on_commit_drop_is_skipped_after_read_only.py` fails without the fix.
