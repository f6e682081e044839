# A condition entered a WITH that is used twice

Found by an independent test of the core. A cast failed on a row that the WITH leaves out.

**Cause.** PostgreSQL computes such a query whole. Here it is planned at each use, and took any condition.

**Fix.** It has a view's barrier, unless it is `NOT MATERIALIZED`. Its uses are counted by name as the text is lowered, since the first is compiled before the second is seen.

**Cost.** As for a view. A table or another WITH of the same name later in the text counts as a use.

**Test.** `tests/defects/sql/condition_enters_with_that_is_used_twice.py`, and `engine/random_values.rs`.
