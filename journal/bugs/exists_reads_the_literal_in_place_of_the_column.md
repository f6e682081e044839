# EXISTS read a literal in place of a column

Found by an independent test of SQL. A DELETE on a large table took the wrong row.

**Cause.** A column was replaced by a value equal to it, but 10 is not 10.00.

**Fix.** That is done only for tables' columns of types whose equal values are the same.

**Cost.** Other such queries may get a slower plan. Not measured.

**Test.** `tests/defects/sql/exists_reads_the_literal_in_place_of_the_column.py`.
