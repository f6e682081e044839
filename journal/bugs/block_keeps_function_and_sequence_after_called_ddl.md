# After a called procedure's DDL, a block went on with the old function and sequence

**Found by.** An independent test of the fixes to rights and PL/pgSQL.

**How it showed.** Its `setval` was acknowledged and lost.

**Cause.** A plan that DDL has outdated was refused only when it came to a row.

**Fix.** It is also refused when it calls a function or uses a sequence.

**Cost.** Such a block gets `0A000`. One that has the DDL itself works.

**Test.** `tests/defects/sql/block_keeps_function_and_sequence_after_called_ddl.py`.
