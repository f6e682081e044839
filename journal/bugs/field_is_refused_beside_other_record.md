# A field of a temporary table's row is refused beside another `record` (open)

**Found by.** The [fix of a wrong answer](fields_of_other_row_are_cut_to_temporary_table.md), as its cost.

**How it shows.** `0A000`, where a lasting table gives the field.

**Cause.** The compiler knows which shapes a statement's records have, but not which value has which.

**Fix.** None yet. A shape would have to follow each value, or types would have to be counted and freed.

**Test.** `tests/defects/sql/field_is_refused_beside_other_record.py`, which is expected to fail.
