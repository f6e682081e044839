# `pg_sequences.last_value` was always NULL

**How it showed.** After a `nextval` that column was still NULL, which in PostgreSQL 15 means that the sequence is unused (P92, P93).

**Cause.** The system tables are made from the schema alone, and a sequence's counters are no part of it.

**Fix.** Each row gets this site's counter as it is read, from the same code as the sequence's own row. A cursor that reads the column counts as reading a sequence.

**Test.** `tests/defects/sql/pg_sequences_lacks_last_value.py`.

**Cost.** A query of `pg_sequences` reads one counter for each sequence. A cursor that reads `last_value`, by `*` too, gets `0A000` after a write or a draw. Like the sequence's row, it shows nothing of other sites' draws.
