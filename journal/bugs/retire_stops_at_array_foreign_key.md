# A foreign key on an array stopped a retirement

**Who found it.** An independent test of the fixes to retirements.

**How it showed.** `retire --lost --accept` failed in every run, although no row was an orphan.

**Cause.** The search for orphans cast values to the type's short name, and an array's is its element's.

**Fix.** Both casts name the array type.

**Cost.** None.

**Test.** `tests/defects/backups/retire_stops_at_array_foreign_key.py`.
