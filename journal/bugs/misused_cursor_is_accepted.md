# Uses of a cursor that PostgreSQL refuses were accepted

**How it showed.** A cursor with `FOR UPDATE` could be SCROLL or WITH HOLD, and could go back to a row that it had changed. A table could be truncated under an open cursor, which then gave the rows that were gone.
PostgreSQL 15 refuses all of these (P93, P96).

**Cause.** A cursor's rows are all computed at once, so nothing here needed those rules.

**Fix.** Such a DECLARE gets `0A000`, as does an INSENSITIVE one, and a cursor with `FOR UPDATE` only goes forward. The call of a TRUNCATE names the tables that the transaction's cursors and part-fetched portals read, also through views, and gets `55006` for one of those.
A cursor that is held from an earlier transaction does not count, so Django's `iterator()` outside a block stops nothing. ALTER and DROP beside an open cursor are still accepted. The cursor keeps the rows that it began with.

**Test.** `tests/defects/sessions/misused_cursor_is_accepted.py`, which PostgreSQL 15 passes.

**Cost.** A call has a new optional field, and a statement's description lists its tables.
