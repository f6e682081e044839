# A block could not call a second procedure after one had altered a table that it names

**Found by.** An independent test of the latest fixes.

**How it showed.** The second `CALL` got `0A000`, and so did a `setval`. d35c3701 ran both.

**Cause.** [Our fix](block_keeps_function_and_sequence_after_called_ddl.md) refused every call and sequence once any part of the plan was outdated.

**Fix.** A run now tells outdated tables from outdated functions and sequences, and only the latter refuse those uses.

**Cost.** None.

**Test.** `tests/defects/sql/second_call_after_called_ddl_is_refused.py`.
