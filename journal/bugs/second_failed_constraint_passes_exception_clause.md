# Only the first failed constraint of a DO block could be caught

**Found by** an independent test of [constraints that are proved in steps](check_on_large_home_table_always_fails.md). No release had it.

**How it showed.** On a large table the second one ended the block, in spite of its EXCEPTION clause.

**Cause.** A statement ran again after one failed validation only, and only a run can catch an error.

**Fix.** It runs again once for each validation that fails on a row.

**Siblings.** Errors of the classes 22 and 54 could never be caught, also on tables of several sites.

**Cost.** None.

**Test.** `tests/defects/schema/second_failed_constraint_passes_exception_clause.py`.
