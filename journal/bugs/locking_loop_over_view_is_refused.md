# A loop over a view with FOR UPDATE was refused

**How it showed.** A cursor or a `FOR` loop over `SELECT ... FROM a_view FOR UPDATE` updated the row that it had just fetched, and got `0A000` at its next fetch. So did one over a subquery in `FROM`.
PostgreSQL 15 goes on, and so did we before [the fix for changed rows](locking_cursor_shows_changed_row.md).

**Cause.** That fix knew the keys only of the tables in the query's own `FROM`. For any other table, every write counted as a change of a row ahead.

**Fix.** In a query with `FOR UPDATE`, a view or a subquery in `FROM` passes the keys of its tables up, as columns without names (`crates/sql/src/compile/locking.rs`).
One that groups its rows, or has DISTINCT or window functions, does not. Nor does one that has the `FOR UPDATE` itself, so a cursor over that is still refused after a write to its table.

**Test.** `tests/defects/sessions/locking_loop_over_view_is_refused.py`, which PostgreSQL 15 passes.

**Cost.** Such a view decodes the keys of its tables.
