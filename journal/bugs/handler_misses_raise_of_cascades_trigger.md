# `WHEN OTHERS` missed a `RAISE` from a cascade's trigger

**Found by.** An independent test of the fixes to rights and PL/pgSQL.

**How it showed.** It took the same `42501` if that table was written directly.

**Cause.** A cascade runs on a machine of its own, which kept the note that the error had been raised.

**Fix.** The note is passed back.

**Cost.** None.

**Test.** `tests/defects/sql/handler_misses_raise_of_cascades_trigger.py`.
