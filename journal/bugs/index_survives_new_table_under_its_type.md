# A swap of tables changed what an index's `%TYPE` meant

**Found by.** An independent test of the last fixes.

**How it showed.** After a `DROP TABLE` and a `RENAME TO`, a unique index took a duplicate and hid a row.

**Cause.** [The guard](new_column_hides_rows_from_index_that_names_row_type.md) was asked only about changes of columns.

**Fix.** It is also asked before a table is dropped by name, or renamed.

**Left.** `DROP SCHEMA ... CASCADE` does not ask.

**Cost.** Both get `0A000` until such an index is dropped.

**Test.** `tests/defects/sql/index_survives_new_table_under_its_type.py`.
