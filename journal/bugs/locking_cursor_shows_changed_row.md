# A FOR UPDATE cursor showed a row that its transaction had changed

**How it showed.** A block opened a cursor or portal with `FOR UPDATE`, changed a row that it had yet to fetch, and fetched it. It got the row as it was.
PostgreSQL 15 skips that row (P92, P96). So it was with a `FOR` loop, and with a query whose function changes one of its rows. No other transaction is involved.

**Cause.** All rows are computed from the query's snapshot. PostgreSQL locks each as it is fetched, and then notices the change.

**A first attempt** refused such a fetch after any write. That also refused the ordinary loop, which updates each row that it has fetched and then fetches more,
as Django's `select_for_update().iterator()` and JDBC with a fetch size do. It was undone.

**Fix.** Such a fetch gets `0A000`, but only if a row that lies ahead has changed (`crates/sql/src/run/locked_rows.rs`). Skipping the row would not do, since under `LIMIT` another must take its place.

- A query carries the keys of the tables that it locks as hidden outputs, through joins and sorts.
- A cursor or portal leaves those of its unfetched rows in the transaction's scratch. A write that comes upon one says in its answer which row of which call it has changed, and the session compares that with the cursor's position.
  If the write has not been answered yet, the fetch waits for it. TRUNCATE, DROP and a rewrite count as changing every row.
- That part of the answer is in its digest. So if the write finds other rows at COMMIT, the block gets `40001`.
- A `FOR` loop, or a query that calls a function, checks each row's keys against what has been written since it began.

**Test.** `tests/defects/sessions/locking_cursor_shows_changed_row.py`. It also requires the ordinary loop to work. PostgreSQL 15 passes all of it but the replay, which it does not have.

**Cost.** These are refused too, though they may be harmless:

- A fetch whose `FOR UPDATE` is in a subquery, whose keys are not carried, after any write to that table.
- A fetch after any write, in a transaction that is sent in one piece. Its answers are not known before it has committed.
- A fetch after a change that was rolled back to a savepoint, or one that stops short of the changed row.
- A portal that was bound before a savepoint and first executed after it, once that is rolled back.

A query with `FOR UPDATE` decodes its keys. Each unfetched row holds about 170 bytes more until its transaction ends, and twice that once it is written. A `FOR` loop with `FOR UPDATE` keeps the keys that its body writes.
An answer has two new optional fields, which are also stored for a request id.

**Review.** It [refused the ordinary loop over a view](locking_loop_over_view_is_refused.md), and [a loop over wide rows ran out of memory](locking_loop_keeps_old_rows.md). [A stored `WITH` query escaped it](locking_with_query_shows_changed_row.md).
