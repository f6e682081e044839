# A table's columns changed under an index that had its row only through a function

**Found by.** A review of [an earlier fix](new_column_hides_rows_from_index_that_names_row_type.md).

**How it showed.** After `ADD COLUMN`, a unique index on `f(g(n))`, where `g` returns that table's row, took a row twice.

**Cause.** Only the bodies of an index's functions were searched for the table's name.

**Fix.** A change to a table's columns is also refused while an index has its row type as a function's argument or result, or in a cast.

**Siblings.** An argument's default, and a dropped column of the index's own table. A function that calls another, a default that calls one, and a table's row inside a composite type or a domain were refused already.

**Cost.** Such a change gets `0A000`. Each change of a column now reads the list of all tables.

**Test.** `tests/defects/sql/index_has_row_type_through_other_function.py`.
