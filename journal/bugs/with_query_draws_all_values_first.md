# A WITH query uses its sequence for all rows before the first is read (open)

**How it shows.** `WITH w AS (SELECT nextval('s') AS v FROM t) SELECT count(*) FROM w WHERE v = currval('s')` counts one row, where PostgreSQL 15 counts them all (P92).
After `LIMIT 1` on such a query, `currval` is the last row's value. And a `FOR` loop over a `WITH` query with `currval` does not see what its body draws. No value is drawn twice.

**Cause.** A volatile `WITH` query must run only once, so its rows are stored, and it runs to its end at its first use (`store` in `crates/sql/src/run/with.rs`). PostgreSQL computes and stores each row when it is first wanted.
[The fix for loops](loop_draws_all_values_first.md) does not reach it. Other volatile functions are called as early.

**What was tried.** Both changes were built, compared with PostgreSQL, and dropped.

- Running it at each use, like any other named query, mended all three cases. But it gave worse answers: a join with itself found no rows, a correlated subquery drew again for each row, and a condition outside changed what was drawn.
- Counting a draw as a write gives `0A000` if the reader stops early. That ended only the case with `LIMIT`, and refused an `EXISTS` whose answer was right.

A sound fix must suspend the query between rows, for several readers at once. That was not built.

**Test.** `tests/defects/sql/with_query_draws_all_values_first.py`, which PostgreSQL 15 passes. It is expected to fail.
