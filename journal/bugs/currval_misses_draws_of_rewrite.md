# `currval` missed what a rewrite had drawn

**Found by.** An independent test of the fixes to rights and PL/pgSQL.

**How it showed.** After `ADD COLUMN ... DEFAULT nextval(...)` it gave an older value.

**Cause.** The statements that DDL runs had none of the session's draws.

**Fix.** They have them, [as a TRUNCATE's triggers do](truncate_trigger_has_no_currval.md).

**Cost.** None.

**Test.** `tests/defects/sql/currval_misses_draws_of_rewrite.py`.
