# A handler swallowed a real `42501` after an earlier `RAISE` of that code

**Found by.** An independent test of PL/pgSQL.

**How it showed.** A role that may not read a table was told that it is empty.

**Cause.** The note that an error had been raised outlived the handler that caught it.

**Fix.** A handler takes the note with the error, and a bare `RAISE` puts it back.

**Cost.** None.

**Test.** `tests/defects/sql/handler_swallows_refusal_after_earlier_raise.py`.
