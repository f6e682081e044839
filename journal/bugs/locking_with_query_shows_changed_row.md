# A loop over a stored WITH query showed a row that it had changed

**How it showed.** A `FOR` loop over `WITH due AS MATERIALIZED (SELECT ... FOR UPDATE) SELECT * FROM due` deleted a row ahead, and was then given that row. PostgreSQL 15 skips it (P92).
And a loop with its `FOR UPDATE` outside the `WITH` query, where it locks nothing, got `0A000` after any write to that table.

**Cause.** [The fix for changed rows](locking_cursor_shows_changed_row.md) checks a row when the locking query gives it. A `WITH` query that is materialized or volatile gives all its rows at once, before the loop's body has run.

**Fix.** Such a query stores the keys with its rows, and each row is checked again as it is read (`stored_rows` in `crates/sql/src/run/with.rs`). A changed one gets `0A000`. An outer `FOR UPDATE` no longer applies to the tables of a `WITH` query.

**Test.** `tests/defects/sql/locking_with_query_shows_changed_row.py`, which PostgreSQL 15 passes.

**Cost.** Those rows are wider by their keys. A query that reads such a row again after the loop has changed it is refused too.
