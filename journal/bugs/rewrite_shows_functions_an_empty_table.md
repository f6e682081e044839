# `ALTER COLUMN TYPE ... USING f(c)` turned a whole column to NULL

**Found by.** An independent test of migrations.

**How it showed.** `f` looked rows up in the same table, and found none. The statement succeeded.

**Cause.** The rewrite gave the table's name to the new, empty storage, and hid the old rows under another.

**Fix.** It is the new storage that goes by a hidden name. The table keeps its old definition and rows until they are copied, and is marked so that a function which writes to it gets `55006`: that change would have been lost with the old storage.

**Siblings.** `ADD COLUMN ... DEFAULT f()`, a new generated column and the check of a domain go through the same function. [REFRESH](refresh_shows_functions_an_empty_view.md) had its own form.

**Cost.** None. Values that have already become NULL cannot be found, except beside a backup.

**Test.** `tests/defects/sql/rewrite_shows_functions_an_empty_table.py`, and `tests/sql/tidemark/rewrites.slt`.
