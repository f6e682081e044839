# A generated column's function could become volatile, and then no backup passed

**Found by.** An independent test of recovery.

**How it showed.** `backup` said that a restore would fail with `42P17`.

**Cause.** A replacement was held only against indexes.

**Fix.** It gets `0A000` if it takes `IMMUTABLE` from a function that a generated column calls.

**Siblings.** `STABLE`. `ALTER FUNCTION` cannot change this.

**Cost.** PostgreSQL takes it, though it cannot load its dump afterwards.

**Test.** `tests/defects/sql/volatile_function_of_generated_column_stops_backups.py`.
