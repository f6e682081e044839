# `ROW_COUNT` was 0 after `CREATE TABLE AS`

**Found by.** An independent test of PL/pgSQL.

**How it showed.** A job that stages rows and counts them found nothing to do.

**Cause.** An executed statement's tag was thrown away unless it was a query or a write.

**Fix.** The count in its tag is used.

**Cost.** None.

**Test.** `tests/defects/sql/create_table_as_in_block_counts_no_rows.py`, and `tests/sql/executed.slt`, which runs on PostgreSQL too.
