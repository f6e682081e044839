# A sound row was said to break `NOT NULL`

**Found by** an independent test of the operator's tools.

**How it showed.** Its composite value had a NULL field. `upgrade` said to change or delete the row, `restore --accept` refused, and `SET NOT NULL` gave `23502`.

**Cause.** The constraint was tried as `column IS NOT NULL`, which of a row asks about every field.

**Fix.** One function writes that test, and for a composite type asks about the value itself.

**Siblings.** The proof of a foreign key uses it too. No domain can be over a composite type.

**Cost.** None.

**Test.** `tests/defects/sql/composite_with_null_field_is_said_to_break_not_null.py`, and `tests/sql/composites.slt`.
