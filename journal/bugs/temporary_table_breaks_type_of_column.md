# `%TYPE` of a temporary table's column was refused

**Found by.** An independent test of the fixes to rights and PL/pgSQL.

**How it showed.** A function with `SET search_path` got `42601`, once [it had come to see temporary tables](function_with_search_path_writes_past_temporary_table.md).

**Cause.** `%TYPE` went by the table's row type, and a temporary table has none.

**Fix.** It goes by that table's columns.

**Cost.** None.

**Test.** `tests/defects/sql/temporary_table_breaks_type_of_column.py`.
