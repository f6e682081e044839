# A field of a temporary table's whole row is refused after a subquery or a function

**Found by.** An independent test of the fixes to temporary tables and PL/pgSQL.

**How it showed.** `(lag(t) OVER w).rate` gets `0A000`. It worked at d35c3701.

**Cause.** [Such a row is now a `record`](temporary_tables_fill_memory_for_good.md), since a type is kept for the life of the process and any writer could fill a node with them. A `record` has no fields once it has passed through an expression.

**Fix.** The compiler remembers the shapes of the temporary tables whose whole rows have come up. A field of a `record` takes its type from those,
and is found by name as the statement runs. No type is kept.

**Siblings.** `(row).*`, an outer join's missing row, and two such tables in one statement.

**Left.** A field is still refused if two such tables give its name different types. So are `(row).*` and `unnest` in `FROM` beside a second such table.
All are refused [beside a `record` from elsewhere](fields_of_other_row_are_cut_to_temporary_table.md).

**Cost.** None.

**Test.** `tests/defects/sql/field_of_temporary_tables_row_is_refused.py`, and `tests/sql/sessions/temporary.slt`.
