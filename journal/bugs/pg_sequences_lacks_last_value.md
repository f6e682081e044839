# `pg_sequences.last_value` is always NULL (open)

**How it shows.** After a `nextval` that column is still NULL, which in PostgreSQL 15 means that the sequence is unused (P92, P93). `SELECT last_value FROM` the sequence itself gives this site's counter.

**Cause.** The system tables are made from the schema alone, and a sequence's counters are no part of it.

**What was considered.** Nothing was built. Refusing the column would also refuse `SELECT * FROM pg_sequences`. To fill it, the system tables would have to read this site's counters,
and a cursor over that view would have to [count as reading a sequence](loop_over_tables_is_refused.md).

**Test.** `tests/defects/sql/pg_sequences_lacks_last_value.py`, which is expected to fail.
