# A join tested a condition on rows that match nothing

**Found by** an independent test of the fixes to SQL.

**How it showed.** A LEFT JOIN with a cast in its ON got `22P02` for a row that had no match.

**Cause.** [A fix](view_computes_value_before_its_guard.md) tested a key's guards for every outer row, although they can fail too.

**Fix.** They are tested only once the key has failed.

**Cost.** None.

**Test.** `tests/defects/sql/join_tests_condition_on_rows_that_match_nothing.py`.
