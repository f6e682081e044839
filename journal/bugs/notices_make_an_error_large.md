# An error could carry a million notices

**How it showed.** Sixteen readers ran `LOOP RAISE NOTICE 'x'; END LOOP` until it failed, and took a node with a budget of 256 MiB to 1,139 MiB.

**Cause.** A statement that fails sends its notices along with its error. But no memory is reserved for an error, since errors were small, and it is copied on its way.

**Fix.** An error keeps the last 64 KiB of notices, about 280 short ones, after a WARNING that says how many were left out (`sql/src/run/mod.rs`).
Such loops still peaked at 300 MiB on one connection, and at 525 to 800 MiB on 16 or 64. That had [another cause](notice_loops_exceed_memory.md).

**Test.** `an_error_comes_with_only_the_last_of_many_notices` in `crates/tidemark/tests/sessions/limits.rs`.

**Cost.** PostgreSQL shows them all.
