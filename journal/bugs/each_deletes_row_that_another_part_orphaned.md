# `each` deleted a row that another part had orphaned

**Found by** an independent test of the clients.

**How it showed.** `DELETE ... WHERE parent IS NULL` also removed a group's row, whose parent another site's part had set to NULL.

**Cause.** The check looked at all reads of a table that a crossing key's action writes, but for the write's own scan.

**Fix.** That scan counts too.

**Cost.** `each` refuses a write whose actions can come back to its table at another owner.

**Test.** `tests/defects/tools/each_deletes_row_that_another_part_orphaned.py`.
