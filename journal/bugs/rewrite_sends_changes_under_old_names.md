# A migration that rewrote and renamed a table sent changes under the old names

**Found by.** An independent test of the fixes to slots, with a PostgreSQL subscriber.

**How it showed.** After a rewrite, a swap of two tables' names and a DELETE in one transaction, the subscriber deleted from the other table. After a rewrite and a column's rename it stopped.

**Cause.** The writes before a rewrite and the deletes after it are in the former storage's feed, which was read by the definition at the rewrite.

**Fix.** That transaction's changes in the former storage take the names of the table and of the columns from the storage that follows.

**Left.** Rows written before the rewrite in its own transaction still go out in their old types. A subscriber that has made the same change stops if it cannot read them so. That is by reading, and not staged.

**Cost.** None.

**Test.** `tests/defects/consumers/rewrite_sends_changes_under_old_names.py`.
