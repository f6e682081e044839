# During a REFRESH, a function found the view empty

**Found by.** An independent test of migrations.

**How it showed.** A view that carries a peak forward through a function lost it.

**Cause.** A refresh is a DELETE and then an INSERT. Only a query that names the view itself was refused.

**Fix.** Any read of the view while it is being filled gets `0A000`, also through `EXECUTE`. A snapshot around both statements would have served only `STABLE` functions, and would have held all the old rows in memory.

**Cost.** Such a view cannot be refreshed, where PostgreSQL shows its function the old rows. The hint says to copy them to a table first.

**Test.** `tests/defects/sql/refresh_shows_functions_an_empty_view.py`, and `tests/sql/tidemark/rewrites.slt`.
