# `currval` missed what a TRUNCATE trigger had drawn

**Found by.** An independent test of PL/pgSQL.

**How it showed.** It silently gave an older value.

**Cause.** Those triggers ran with none of the session's draws.

**Fix.** DDL passes them on.

**Cost.** None.

**Test.** `tests/defects/sql/truncate_trigger_has_no_currval.py`.
