# A loop over the list of tables was refused

**How it showed.** With JDBC's fetch size, or a cursor of asyncpg or psycopg, a loop read `pg_tables` or `information_schema.tables` and wrote something for each row. Its second fetch got `0A000` (P95, P96).
So did a query with a `STABLE` function that reads, beside a `VOLATILE` one that only computes. Both had worked before [fetches were refused after a change](cursor_misses_other_changes.md).

**Cause.** Every system table was taken to show a sequence's last value, which any write might set. None showed one. And any `VOLATILE` function was taken to reach whatever the query's other functions read.

**Fix.** System tables do not count. A `VOLATILE` function counts only if it reads, or calls another function.

**Test.** `tests/defects/sessions/loop_over_tables_is_refused.py`. It also requires `0A000` for DDL in a function or a DO block, which an open cursor would otherwise take for a plain write.

**Cost.** None. A query with `regclass` or `current_schema()` is still refused after DDL, since PostgreSQL evaluates those anew for each row.

**Review.** It let a cursor [show an old definition](cursor_shows_old_definition.md). Cursors over `STABLE` and `VOLATILE` functions that call each other gave PostgreSQL 15's rows after a write, or `0A000`.
