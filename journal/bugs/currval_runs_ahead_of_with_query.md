# `currval` runs ahead of the rows read from a WITH query

**How it shows.** After `WITH w AS (SELECT nextval('s') FROM t) TABLE w LIMIT 1`, `currval` is the last row's value. In PostgreSQL 15 it is the first's (P92).
While the rows of `WITH i AS (INSERT ... RETURNING id)` are read, it is the last row's too, where PostgreSQL gives the current row's. No value is drawn twice.

**Cause.** A stored `WITH` query runs to its end at its first use. [The refusal](with_query_draws_all_values_first.md) covers only a query that is not a write, and only what its first reader does as each row is handed to it.
So it would also miss a reader that collects the rows first, as a hash join does. Other volatile functions are called as early.

**What was tried.** Both changes were built, compared with PostgreSQL, and dropped.

- Running it at each use, like any other named query, gave worse answers: a join with itself found no rows, a correlated subquery drew again for each row, and a condition outside changed what was drawn.
- Counting a draw as a write gives `0A000` if the reader stops early. That ended the case with `LIMIT`, but refused an `EXISTS` whose answer was right.

Both changed the query. To give PostgreSQL's value, it would have to be suspended between rows, for several readers at once. That was not built.

**Fix.** The query is left alone, and the sequences that it drew from are marked as ahead in the session (`EarlyDraws` in `sql/src/run/with.rs`). `currval` and `lastval` of those get `0A000`.
The mark goes when a reader gets as far as the last draw, when a `WITH` that writes has finished its statement, or at the next draw. If the reader drew from another sequence meanwhile, `lastval` stays refused.

**Test.** `tests/defects/sql/currval_runs_ahead_of_with_query.py`, and `crates/tidemark/tests/sessions/early_draws.rs`.

**Cost.** Some right answers are refused: after a query that draws everything in PostgreSQL too, unless [it sorts by a volatile key first](two_right_statements_are_refused.md), and after a portal that is fetched in parts. An answer has one more optional field.
