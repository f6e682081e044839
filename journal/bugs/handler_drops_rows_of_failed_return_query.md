# A handler dropped the rows that a failed `RETURN QUERY` had returned

**Found by.** An independent test of PL/pgSQL.

**How it showed.** The function gave no rows, where PostgreSQL gives two.

**Cause.** `RETURN QUERY` is compiled as a loop, and so got only whole batches of rows.

**Fix.** Such a loop says that it takes rows as they are made.

**Cost.** None.

**Test.** `tests/defects/sql/handler_drops_rows_of_failed_return_query.py`, and `tests/sql/executed.slt`, which runs on PostgreSQL too.
