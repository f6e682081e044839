# A failed `INTO STRICT` left `FOUND` as it was

**Found by.** [The tests of sameness](../sameness.md).

**How it showed.** After a handler had caught "no rows", `FOUND` was still true, from an earlier statement.

**Cause.** `FOUND` and `ROW_COUNT` were set only after the number of rows had been judged.

**Fix.** They are set before, as in PostgreSQL.

**Siblings.** None. The same tests found two smaller differences, which are mended with it: a cast around a subquery with no name gave its column the type's name,
and `information_schema.columns` called a column of a `NOT NULL` domain nullable.

**Cost.** None.

**Test.** `tests/defects/sql/failed_strict_into_leaves_found_stale.py`.
