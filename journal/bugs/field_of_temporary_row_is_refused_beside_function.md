# A field of a temporary table's row was refused beside any function of a user's

**Found by.** An independent test of the latest fixes.

**How it showed.** `0A000`, also in a recursive query and for `(unnest(rows)).*`.

**Cause.** Once a statement called a user's function, every call's `record` counted as foreign. So did a recursive query's own rows.

**Fix.** Only what a user's function returns is foreign. A recursive step is compiled as if its rows were like the first, and is refused if it took a field and they turn out otherwise.

**Siblings.** A set of records from a user's function in a select list was not counted as foreign. It is now.

**Cost.** None known.

**Test.** `tests/defects/sql/field_of_temporary_row_is_refused_beside_function.py`, and `tests/sql/tidemark/record_fields.slt`.
