# A field of a temporary table's row was refused beside another `record`

**Found by.** The [fix of a wrong answer](fields_of_other_row_are_cut_to_temporary_table.md), as its cost.

**How it showed.** `0A000`, where a lasting table gives the field.

**Cause.** The compiler knew which shapes a statement's records have, but not which value has which.

**Fix.** A column of a subquery keeps the shape of the row that it selects (`compile/records.rs`). A `UNION` keeps it only if both sides agree.

**Siblings.** `ROW(...)` through a subquery now has fields too. `SELECT w FROM (SELECT jsonb_each_text(...) w) s` got `42703`, since such a row is spread into columns; it is gathered again.

**Cost.** A row that has been through an aggregate, a function or an outer join still goes by the older rule, and is refused beside a foreign `record`.

**Test.** `tests/defects/sql/field_is_refused_beside_other_record.py`, and `record_fields.slt` in `tests/sql` and `tests/sql/tidemark`.
