# Some errors around cursors and records differ from PostgreSQL's

For a while it was wrongly called [a limit](../limits-of-the-design.md).

**How it showed.** A table that a cursor of the same transaction reads can still be changed through another object, as by DROP INDEX or DROP SCHEMA, or if that transaction has made or rewritten it and then renames it. For a portal, one of those is enough. PostgreSQL 15 says `55006` (P96).
A `FOR` loop that was left early failed on a later row, which [is fixed](loop_fails_on_row_it_never_reaches.md).
`SELECT r.*` gives the fields of a record, where PostgreSQL says `42809`. A field that is named but not read is not checked for its type, where PostgreSQL says `42883`.
A record that was given a row variable which had never been assigned has NULL fields, where PostgreSQL says `55000`.

**Cause.** A cursor's rows are all computed at once. So are a loop's, unless its query calls a user's function or uses a sequence. A function is compiled whole, before its records have rows.

**What was tried.** A wrong row was looked for, and none found. Beside DROP, an added, dropped or retyped column, a new index, and a rename followed by TRUNCATE or DELETE, a cursor gave the rows that it began with.
One with `FOR UPDATE` got `0A000` if its rows had been removed or rewritten.

[Plain ALTER TABLE, DROP TABLE and CREATE INDEX are now refused](schema_changes_under_open_cursor.md). That check [knows a cursor's tables by their ids, and a portal's by name](two_right_statements_are_refused.md).

**Fix.** DROP INDEX, DROP SCHEMA and the drop of a foreign key check the table too. A table that is known only by name may not be renamed, so the name stays true. To refuse all DDL under a cursor would
have been shorter, but migration tools keep portals open. The three uses of a record are refused: `r.*` as in PostgreSQL, and the others with `0A000`.

**Cost.** PostgreSQL allows that rename, a record that is given a row of NULLs, and `r.*` of a record that has a table's row type.

**Test.** `tests/defects/sql/cursor_and_record_errors_differ.py`.
