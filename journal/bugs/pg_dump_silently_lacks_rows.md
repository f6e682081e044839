# `pg_dump` succeeded without some acknowledged rows

**How it showed.** In an independent review, before any release had it.

**Cause.** Only the application name `pg_dump` widened the scope, and `PGAPPNAME` replaces that name. And while an owner was cut off, the dump was of the moment of the cut, like any other read.

**Fix.** `row_security = off`, which `pg_dump` always sets and which in PostgreSQL asks for all rows or an error, now gives the scope `'all'` and no lag, unless the client has chosen otherwise.

**Test.** `tests/defects/backups/pg_dump_silently_lacks_rows.py`.
