# `(row).*` of a subquery's row gave a temporary table's columns

**Found by.** An independent test of the latest fixes.

**How it showed.** The columns came in that table's order, and the row's others were left out.

**Cause.** [Our fix](field_of_temporary_tables_row_is_refused.md) took any `record` for the row of a temporary table that had come up.

**Fix.** The compiler notes where each `record` is from. Fields are known only while all are rows of temporary tables.

**Siblings.** The type of one field, `unnest` in `FROM`, and records from `ROW`, functions, variables, parameters and a recursive query's own rows.

**Cost.** Beside any of those, a temporary table's row was refused again, until [shapes followed values](field_is_refused_beside_other_record.md).

**Test.** `tests/defects/sql/fields_of_other_row_are_cut_to_temporary_table.py`.
