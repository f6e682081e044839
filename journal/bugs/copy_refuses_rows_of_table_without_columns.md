# Copy refuses rows of table without columns

**Found by** an independent test of the tools.

**How it showed.** COPY refuses the rows of a table that has no columns, so an import that the dry run passed stops midway, at every try.

**Cause.** With no column, nothing took the line's end.

**Fix.** The reader takes it.

**Cost.** None.

**Test.** `tests/defects/tools/copy_refuses_rows_of_table_without_columns.py`.
