# A block goes on with the old view or type after DDL that it has called

**Found by.** An independent test of the latest fixes.

**How it showed.** After a called procedure has replaced a view without a table or a sequence, or changed an enum or a domain, the block silently uses the old one.

**Cause.** Only rows, calls and functions of sequences ask whether the plan still fits.

**Fix.** Under a `DO`, each body that can reach a volatile function with `EXECUTE` or DDL is compiled step by step, as one with its own DDL is. The linker finds those.

**Siblings.** A procedure between the block and the DDL, also behind a SQL function or an `EXECUTE`. A table that the function has made or truncated can now be used, where the block got `0A000`. An `ELSIF` after a condition that has outdated it gets `0A000`.

**Cost.** Such blocks look up a plan for each step. Statements outside a `DO` are linked as before.

**Test.** `tests/defects/sql/block_keeps_view_and_type_after_called_ddl.py`, and `tests/sql/called_ddl.slt`.
