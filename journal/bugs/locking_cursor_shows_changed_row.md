# A FOR UPDATE cursor shows a row that its transaction has changed (open)

**How it shows.** A block opens a cursor or portal with `FOR UPDATE`, changes a row that it has yet to fetch, and fetches it. It gets the row as it was, as from a cursor without `FOR UPDATE`.
PostgreSQL 15 skips that row (P92, P96). No other transaction is involved.

**Cause.** All rows are computed when the query is called. PostgreSQL locks each as it is fetched, and then notices the change.

**What was tried.** We refused such a fetch after any write, as [for a `VOLATILE` function](cursor_function_misses_later_write.md). That ended the wrong answer, but it also refused the ordinary loop,
which updates each row that it has fetched and then fetches more. Django's `select_for_update().iterator()` and JDBC with a fetch size work that way. That is worse than the bug, so it was undone.

An exact fix must know which stored rows each row of the answer came from, through joins and sorts, and check at each fetch that none has been written. An answer carries no such keys, and that was not built.
Running the query again and comparing would not do: it misses an update that leaves the selected columns alone.

**Test.** `tests/defects/sessions/locking_cursor_shows_changed_row.py`, which is expected to fail. It also requires the ordinary loop to work.
