# Accepted settings and statements differed silently from PostgreSQL (partly fixed)

**How it showed.** A time zone that was sent at login was ignored, so local times were stored hours off. The script has ten
smaller cases.

**Cause.** Each was a known difference: a setting with no effect, or a shortcut of the engine.

**Fix.** The compiler notes whether a statement depends on the time zone or on `IntervalStyle` (`compile/assumptions.rs`), and
such a statement gets `0A000` in a session that has another. So does a parameter with a local time, and `extra_float_digits` below
1. `lock_timeout` ends the wait for an advisory lock. A row of NULLs is no longer NULL as JSON, and unused named queries are
checked. OWNER TO belongs to `owner_to_is_ignored`. Four cases remain, and were not attempted: a transaction's advisory lock
outlasts ROLLBACK TO, `setval` is rolled back, `currval` ignores a statement that failed, and a cursor reports an error in a row
that is never fetched. Two uses of a login's zone also still go by UTC: a conversion by assignment in PL/pgSQL, and a local time
in a view, default or check that another session uses.

**Test.** `crates/tidemark/tests/sessions/settings.rs`, `tests/sql/evaluation.slt` and `tests/sql/names.slt`. The script itself
still fails, on the four cases.

**Cost.** JDBC on a machine that is not on UTC must `SET TIME ZONE 'UTC'`, or give offsets, for statements that use local times.
That includes an insert into a table with `timestamp DEFAULT now()`.
