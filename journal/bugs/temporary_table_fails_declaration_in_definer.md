# A writer's temporary table made a definer's `%TYPE` fail, and a handler swallowed that

**Found by.** An independent test of the fixes to temporary tables and PL/pgSQL.

**How it showed.** The writer then booked past its limit. It took an EXECUTE in the function.

**Cause.** [The guard](../other-rights.md) looks at what a plan's names have found, and a late step that did not compile had no plan.

**Fix.** It now has one that fails, with all that it depends on, as a function that does not compile has.

**Cost.** None.

**Test.** `tests/defects/guards/temporary_table_fails_declaration_in_definer.py`.
