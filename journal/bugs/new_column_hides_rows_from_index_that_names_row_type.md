# A change of columns hid rows from an index that went by the table's definition

**Found by.** An independent test of the fixes to indexes on types.

**How it showed.** After `ADD COLUMN` under an index on `ROW(t.*)`, or under one whose function declares a `%ROWTYPE`, queries missed the old rows and a unique index took them twice. So did a new type for a column that such a function names in `%TYPE`.

**Cause.** The guard looked only at the changed table's own indexes, and only for an expression of the row's type.

**Fix.** A new column is refused while an index's text has a `.*`. A change of any table's columns is refused while an index's function names that table's row or the changed column, and its compilation reads that table's entry.

**Left.** An index that was damaged so must be dropped and made again. A function that has the declaration only through another function is not looked into.

**Cost.** Those changes get `0A000` until the index is dropped. Each change of a column reads the list of functions.

**Test.** `tests/defects/sql/new_column_hides_rows_from_index_that_names_row_type.py`.
