# Accepted settings and statements differed silently from PostgreSQL

**How it showed.** A time zone that was sent at login was ignored, so local times were stored hours off. The script has ten
smaller cases.

**Cause.** Each was a known difference: a setting with no effect, or a shortcut of the engine.

**Fix.** The compiler notes whether a statement depends on the time zone or on `IntervalStyle` (`compile/assumptions.rs`), and
such a statement gets `0A000` in a session that has another. So does a parameter with a local time, and `extra_float_digits` below
1. `lock_timeout` ends the wait for an advisory lock. A row of NULLs is no longer NULL as JSON, and unused named queries are
checked. OWNER TO belongs to `owner_to_is_ignored`. ROLLBACK TO releases the transaction's later locks (`session/rollback.rs`). A
report carries what a failed statement drew, for `currval`. An error in a row that may never be fetched gets `0A000`. For
`setval`, see [rollback_takes_sequence_back](rollback_takes_sequence_back.md).

**Test.** `crates/tidemark/tests/sessions/settings.rs`, `a_rollback_to_a_savepoint_releases_the_transactions_later_locks` in
`locks.rs` beside it, and `evaluation.slt`, `names.slt` and `sessions/sequences.slt` in `tests/sql`.

**Cost.** JDBC on a machine that is not on UTC must `SET TIME ZONE 'UTC'`, or give offsets, for statements that use local times.
That includes an insert into a table with `timestamp DEFAULT now()`. A client with a fetch size gets `0A000` for an error in a
later row, with that error in the message. A new optional field in a run's report.
