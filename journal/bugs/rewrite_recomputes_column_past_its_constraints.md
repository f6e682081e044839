# A rewrite computed generated columns again, past their constraints

**Found by.** An independent test of migrations.

**How it showed.** After its function was replaced, a change of another column's type left rows that broke a valid CHECK and a valid foreign key.

**Cause.** The rows are copied without their constraints, and only those on the changed column are proved again. But every generated column was computed anew.

**Fix.** Generated columns are copied like any others, as in PostgreSQL. Only a new one is computed.

**Cost.** A rewrite no longer refreshes such a column; `UPDATE ... SET column = DEFAULT` does.

**Test.** `tests/defects/sql/rewrite_recomputes_column_past_its_constraints.py`, and the end of `tests/sql/alter_column.slt`, which runs on PostgreSQL too.
