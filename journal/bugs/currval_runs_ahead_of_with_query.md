# `currval` runs ahead of the rows read from a WITH query (open)

**How it shows.** After `WITH w AS (SELECT nextval('s') FROM t) TABLE w LIMIT 1`, `currval` is the last row's value. In PostgreSQL 15 it is the first's (P92).
While the rows of `WITH i AS (INSERT ... RETURNING id)` are read, it is the last row's too, where PostgreSQL gives the current row's. No value is drawn twice.

**Cause.** A stored `WITH` query runs to its end at its first use. [The refusal](with_query_draws_all_values_first.md) covers only a query that is not a write, and only what its first reader does as each row is handed to it.
So it would also miss a reader that collects the rows first, as a hash join does. Other volatile functions are called as early.

**What was tried.** Both changes were built, compared with PostgreSQL, and dropped.

- Running it at each use, like any other named query, gave worse answers: a join with itself found no rows, a correlated subquery drew again for each row, and a condition outside changed what was drawn.
- Counting a draw as a write gives `0A000` if the reader stops early. That ended the case with `LIMIT`, but refused an `EXISTS` whose answer was right.

Extending the refusal to a `WITH` that writes was not tried. A whole fix must suspend the query between rows, for several readers at once. That was not built.

**Test.** `tests/defects/sql/currval_runs_ahead_of_with_query.py`, which PostgreSQL 15 passes. It is expected to fail.
