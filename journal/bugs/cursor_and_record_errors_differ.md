# Some errors around cursors and records differ from PostgreSQL's (open)

**How it shows.** ALTER TABLE, DROP TABLE and CREATE INDEX are accepted while a cursor of the same transaction reads the table. PostgreSQL 15 says `55006` (P96).
And a `FOR` loop that is left early fails if its query fails on a later row, as by dividing by zero. PostgreSQL never computes that row (P92).
`SELECT r.*` gives the fields of a record, where PostgreSQL says `42809`. A field that is named but not read is not checked for its type, where PostgreSQL says `42883`.

**Cause.** A cursor's rows are all computed at once. So are a loop's, unless its query calls a user's function or uses a sequence. A function is compiled whole, before its records have rows.

**What was tried.** A wrong row was looked for, and none found. Beside DROP, an added, dropped or retyped column, a new index, and a rename followed by TRUNCATE or DELETE, a cursor gave the rows that it began with.
One with `FOR UPDATE` got `0A000` if its rows had been removed or rewritten.

None has a fix in the code. Refusing the uses of records would only stop code that gives the right rows. TRUNCATE's check goes by the names of the tables in use. Extending it means finding each table that a schema change touches, also by CASCADE or through an index's name. It would only add refusals, and was not attempted.
Fetching every loop in batches would make each keep the old contents of the rows that it changes, which [has already broken sound work](locking_loop_keeps_old_rows.md).

**Test.** `tests/defects/sql/cursor_and_record_errors_differ.py`, which PostgreSQL 15 passes. It is expected to fail.
