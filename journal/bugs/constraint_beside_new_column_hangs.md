# ADD CHECK hung if another session added a column meanwhile

**How it showed.** The statement never returned, on a healthy cluster.

**Cause.** A rule on trial records the table's column names. After another session had changed the columns, the statement's next
run no longer recognised its trial, and added a second under the same name. Builders find a trial by its name, and so worked only
on the first.

**Fix.** `Validation::begin` first ends any trial of that name, so the proof starts again.

**Test.** `tests/defects/schema/constraint_beside_new_column_hangs.py`.

**Cost.** After three such starts the statement gives up, with `55000`.
