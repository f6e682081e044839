# After a trigger had turned down a row's first match, its second was skipped

**Found by.** An independent test of triggers.

**How it showed.** `UPDATE ... FROM` left the row as it was, and `MERGE` got `21000`. PostgreSQL applies the second match.

**Cause.** The row counted as written before its trigger had run.

**Fix.** A row that is turned down is taken off that list.

**Siblings.** `DELETE ... USING` goes the same way.

**Cost.** A trigger fires for each match until one passes, as in PostgreSQL.

**Test.** `tests/sql/turned_down_matches.slt`.
