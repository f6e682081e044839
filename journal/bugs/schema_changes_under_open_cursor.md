# A table could be altered or dropped under an open cursor

**How it showed.** ALTER TABLE, DROP TABLE and CREATE INDEX were accepted while a cursor of the same transaction read the table. PostgreSQL 15 says `55006` (P96). The cursor's rows were right.

**Cause.** Only TRUNCATE was told which tables the open cursors and portals read.

**Fix.** These three are told too, and make the same check (`require_no_cursor` in `crates/sql/src/ddl/mod.rs`). For a portal it goes by names, so they skip it for a table that their transaction has made.
Otherwise a migration could not rename a table, make another in its place, and index that while it reads the first. [What is left](cursor_and_record_errors_differ.md) is open.

**Test.** `tests/defects/sql/schema_changes_under_open_cursor.py`, which PostgreSQL 15 passes.

**Cost.** A needless `55006` if an older table has been renamed into the place of a portal's, or if a cursor names the table only in an unused `WITH`. No format changes.
