# A condition was tested on rows that EXCEPT removes

Found by an independent test of SQL. Adding a WHERE added a row, or an error.

**Cause.** Every set operation handed conditions to its branches.

**Fix.** EXCEPT and INTERSECT let in only comparisons.

**Cost.** Their branches may read more rows. Not measured.

**Test.** `tests/defects/sql/condition_is_tested_on_rows_that_except_removes.py`.
