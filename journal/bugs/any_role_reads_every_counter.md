# Any role read every sequence's counter

**How it showed.** A role with no privilege read `last_value` from a sequence's row, from `pg_sequences` and from `tidemark.sequence_blocks`, and so learned the volume of sales.

**Fix.** Sequences have `SELECT`, as in PostgreSQL. The check holds at once. The grant needs format 12, since the last release takes any grant on a sequence for a right to write.

**Test.** `tests/defects/security/any_role_reads_every_counter.py`.
