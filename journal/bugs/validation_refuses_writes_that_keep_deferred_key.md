# VALIDATE CONSTRAINT refused a child that came before its parent

**Found by** an independent test of [constraints that are proved in steps](check_on_large_home_table_always_fails.md). No release had it.

**How it showed.** Beside the validation of a deferred key, such a transaction got `55000`.

**Cause.** The validation wanted the parent at once, though the key was in force and would check at COMMIT.

**Fix.** New values are left to a key in force that is the same. Any other child has until the end of its statement.

**Left.** Beside a plain ADD of a deferred key, it still gets `55000` between the verdict and the commit.

**Cost.** None.

**Test.** `tests/defects/schema/validation_refuses_writes_that_keep_deferred_key.py`.
