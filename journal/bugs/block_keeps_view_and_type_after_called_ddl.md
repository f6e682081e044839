# A block goes on with the old view or type after DDL that it has called

**Found by.** An independent test of the latest fixes.

**How it showed.** After a called procedure has replaced a view without a table or a sequence, or changed an enum or a domain, the block silently uses the old one.

**Cause.** Only rows, calls and functions of sequences ask whether the plan still fits.

**Fix.** None yet. A test at each step would also refuse the steps that are compiled late, and harmless ones. The steps after a call that may run DDL should be compiled late, as those after the block's own DDL are.

**Cost.** None.

**Test.** `tests/defects/sql/block_keeps_view_and_type_after_called_ddl.py`, which is expected to fail.
