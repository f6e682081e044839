# A statement that failed kept a lock that only an earlier run had asked for

**How it showed.** A query waited for the advisory lock of job 1, then chose job 2, and failed on that row. The session held both
locks until it disconnected.

**Cause.** [rerun_keeps_lock_of_another_row](rerun_keeps_lock_of_another_row.md) lists such locks in the answer, and an error has none.

**Fix.** The report lists them for the call that failed (`Report::unused_locks`). The locks that the failing run itself took stay, as in PostgreSQL.

**Test.** `a_query_that_chooses_another_row_after_its_wait_and_then_fails_keeps_only_that_lock` in `crates/tidemark/tests/sessions/locks.rs`.

**Cost.** A new optional field in a run's report.
