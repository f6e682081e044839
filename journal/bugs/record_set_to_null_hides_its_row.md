# Below `r := NULL`, a record's row was hidden

**How it showed.** After `SELECT ... INTO r; IF false THEN r := NULL; END IF`, `RETURN r` gave a row of NULLs, as did `RETURN NEXT r` and a copy to another variable. `r IS NULL` and `r IS NOT NULL` were both true,
and `r.a` got `42703` (P92). A loop that began with `r := NULL` found `r IS NULL` on every turn.

**Cause.** A record is compiled with the shape of the nearest assignment above its use, and each read of a field checks that shape at run time. NULL was compiled as a shape with no fields, so nothing was read and nothing checked.

**Fix.** `r := NULL` makes the record unassigned at run time, and leaves its compiled shape alone. `IS NULL`, `RETURN` and a copy take an unassigned record for NULL, and naming its field gets `55000`, all as in PostgreSQL 15.
`IS NULL` on a record that has a row, but no assignment of one above the test, gets `0A000`. So does giving one record both a row without columns and a row with some.

**Test.** `tests/defects/sql/record_set_to_null_hides_its_row.py`, which PostgreSQL 15 passes.

**Cost.** One test at run time for each copy or `RETURN` of a record.
