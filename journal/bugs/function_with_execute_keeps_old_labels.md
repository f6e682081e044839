# A function with EXECUTE kept the labels that it was first compiled with

**Found by.** An independent test of PL/pgSQL.

**How it showed.** After `RENAME VALUE` it took the wrong branch, for every session of the node.

**Cause.** A late step took the types of a record's fields from the value, so its plan did not depend on them.

**Fix.** It looks each up in the catalog, which makes the plan depend on it.

**Cost.** None.

**Test.** `tests/defects/sql/function_with_execute_keeps_old_labels.py`.
