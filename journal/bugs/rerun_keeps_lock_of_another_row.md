# A session kept an advisory lock that no answer had told it of

**How it showed.** `SELECT min(id), pg_advisory_lock(min(id)) FROM jobs` waited for job 1, then answered job 2, and held both
locks until it disconnected. A COMMIT that got `40001` had taken or released a lock for a row that its client never saw.

**Cause.** A statement runs again after each lock, and at COMMIT. Whatever any of those runs asked for was done and kept.

**Fix.** An answer lists the calls that only an earlier run made (`Answer::unused_locks`), and the session undoes them. A replay
that asks for a new one has changed its answer, and gets `40001` before the call is made.

**Test.** `a_query_that_chooses_another_row_after_its_wait_keeps_only_that_lock` and `a_replay_takes_and_releases_no_lock` in
`crates/tidemark/tests/sessions/locks.rs`.

**Cost.** A new optional field in an answer. For a statement that fails, see [failed_statement_keeps_lock_of_another_row](failed_statement_keeps_lock_of_another_row.md).
