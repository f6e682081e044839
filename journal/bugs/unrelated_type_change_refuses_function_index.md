# A change to any type kept its transaction from making an index with a function

**Found by.** An independent test of the last fixes.

**How it showed.** Even an `ADD VALUE` on an unrelated enum gave the index `0A000`. d35c3701 committed both.

**Cause.** [Our fix](constraint_is_proved_under_old_labels.md) took every function to reach every type.

**Fix.** It asks whether the index's functions, those that they name, or any `IMMUTABLE` one uses the type.

**Cost.** None.

**Test.** `tests/defects/sql/unrelated_type_change_refuses_function_index.py`.
