# A few statements still differ silently from PostgreSQL

**Still open.** No fix has been tried.

**How it shows.** Nine cases, which [admitted_sql_differences](admitted_sql_differences.md) and the search for ignored clauses left. A constant that
fails is not reached; `cbrt` and time zones before 1970 differ a little; a `setval` backwards is rolled back; nonsense for a planner's setting, and
VACUUM in a block, are accepted; `CREATE SCHEMA ... AUTHORIZATION` grants nothing; `clock_timestamp()` leaves out waits;
and a constraint that is renamed forgets its SET CONSTRAINTS.

**Cause.** Each is a shortcut of its own. The `setval` is undone because [others may have drawn](rollback_takes_sequence_back.md) meanwhile.

**Test.** `tests/defects/sql/last_sql_differences.py`, which is expected to fail. All its answers but that on `clock_timestamp()` were checked on PostgreSQL 15.
