# Naming a field that the record did have was refused

**How it showed.** Two branches gave a record rows of different columns, both with `a`. `IF x AND r.a = 1`, with `x` false, got `0A000` after the first branch.
PostgreSQL 15 goes on, and so did we before [the fix for rare errors](rare_errors_differ.md).

**Cause.** That fix required the row to be of the shape last assigned in the text. PostgreSQL only requires it to have the field.

**Fix.** Any of the record's last eight shapes will do, if it has the field (`note_record` in `crates/sql/src/compile/variable.rs`). Reading the field of another shape gets `0A000`, as it always did.

**Test.** `tests/defects/sql/field_of_other_shape_is_refused.py`, which PostgreSQL 15 passes.

**Cost.** None.
