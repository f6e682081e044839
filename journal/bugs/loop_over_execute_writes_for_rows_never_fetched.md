# `FOR ... IN EXECUTE` committed the writes of rows that it never fetched

**Found by.** An independent test of PL/pgSQL.

**How it showed.** A loop that exits at once booked 100 voyages, where PostgreSQL books one.

**Cause.** It had a way of its own to run, which always ran its query to the end.

**Fix.** Written and executed loops now share `run/cursor.rs`: lazily if the query can show how far it has run, and otherwise to its end first, with the same rule for an error in a row that is never fetched.

**Siblings.** A late step counted as a call, so any loop in a `DO` with EXECUTE fetched ten rows where PostgreSQL fetches one.

**Cost.** None.

**Test.** `tests/defects/sql/loop_over_execute_writes_for_rows_never_fetched.py`, and `tests/sql/executed.slt`, which runs on PostgreSQL too.
