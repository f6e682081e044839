# A rename missed a label inside ROW

**Found by** an independent test of types.

**How it showed.** `DEFAULT ROW('held', 0)` failed after a rename, and then stored another value of that name.

**Cause.** An uncast ROW took its literals as text, and was converted as it ran, so `Watch` saw no label.

**Fix.** A cast of a written ROW, or of an array of those, converts each field while it compiles (`row_by_fields`). A row that is known only as it runs stops a rename of a label that its text has.

**Siblings.** Arguments, nested rows, views and generated columns.

**Cost.** A rename is refused in those last cases.

**Test.** `tests/defects/sql/enum_rename_misses_label_inside_row.py`, and `changed_types.slt` in `tests/sql` and `tests/sql/tidemark`.
