# A few rare statements fail otherwise than in PostgreSQL (open)

**How it shows.** Random programs were compared with PostgreSQL 15 (P92, P93). None of these gives a wrong row, or breaks a valid constraint.

- PostgreSQL fails and we go on: when a transaction updates, for a second time, a row that already breaks a `NOT VALID` foreign key; when the first of two equal UNIQUE constraints is dropped
  under a foreign key, which with CASCADE we keep; and when a field of a record that has no row yet is assigned, or named but not reached.
- We fail with no effect, but not with `0A000`: on a `numeric` as large as 1e32760, on a `date` from the end of the year 294276 on, and on a change of type under `DEFAULT NULL::old_type`.

**Cause.** PostgreSQL checks a key again if its own transaction wrote the old row, ties a foreign key to one index, and stores no default that is only NULL. We do none of these. Our two types have smaller ranges.

**What was tried.** No fix yet.

**Test.** `tests/defects/sql/rare_errors_differ.py`, which is expected to fail. It says OK on PostgreSQL.
