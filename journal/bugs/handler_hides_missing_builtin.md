# `WHEN OTHERS` hid that a function was missing

**Found by.** An independent test of PL/pgSQL.

**How it showed.** An audit trigger that calls `inet_client_addr()` wrote no row, and nobody got an error.

**Cause.** A missing function got `0A000`, which no such handler takes, only if it was on a list that we had written by hand.

**Fix.** A test calls each of the 3,000 forms in PostgreSQL's catalog, and demands that none gets `42883`. The names, nearly 1,900, that did are in `missing.txt`.

**Cost.** A mistaken call of a name that we have only in part, such as `btrim(1, 2)`, gets `0A000` where PostgreSQL gives `42883`.

**Test.** `tests/defects/sql/handler_hides_missing_builtin.py`, and `engine/missing_functions.rs`.
