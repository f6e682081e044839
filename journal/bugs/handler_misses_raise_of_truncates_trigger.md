# `WHEN OTHERS` misses the RAISE of a trigger on TRUNCATE

**Found by.** An independent test of the latest fixes.

**How it showed.** A `RAISE insufficient_privilege` there goes past the handler, as a refusal of the system's does.

**Cause.** Those triggers run apart from the block's machine, and nothing passes back that the code was raised.

**Fix.** A statement that DDL runs tells its caller the code that was raised.

**Siblings.** A function in the `USING` of a rewrite, and one in the query of a new materialized view.

**Cost.** None.

**Test.** `tests/defects/sql/handler_misses_raise_of_truncates_trigger.py`, and `tests/sql/called_ddl.slt`.
