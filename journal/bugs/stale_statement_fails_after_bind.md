# An outdated prepared statement failed after BindComplete

**How it showed.** After ADD COLUMN, a prepared `SELECT *` got BindComplete and then `0A000`. A driver such as postgres.js takes that to mean
that the statement may have run, and does not prepare it again.

**Cause.** PostgreSQL compiles at Bind. Here only the run knows its position, and so its schema.

**Fix.** Nothing is sent while a call is unanswered, so an error of compiling takes the BindComplete back (`take_back_bind` in
`crates/session/src/protocol/reply.rs`). Compiling at each Bind would slow every call, and could still miss a change.

**Test.** `tests/defects/sql/stale_statement_fails_after_bind.py`, which said DEFECT before the fix.

**Cost.** None. A client that flushes between Bind and Execute still gets the error at Execute.
