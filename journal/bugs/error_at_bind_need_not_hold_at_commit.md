# An error at Bind, under a savepoint, was not checked at COMMIT

**How it showed.** A block was told that `'x'` is no integer for a column, went on from its savepoint, and committed its writes after the
column had become text. No serial order gives both (P20).

**Cause.** A value that is refused at Bind never became a call, and only calls are replayed. Its type was inferred from the schema.

**Fix.** As for [an error at Parse](error_at_parse_need_not_hold_at_commit.md), the session adds a call that only compiles the statement.
It fails unless the inferred types are exactly the same, so COMMIT gets `40001`.

**Test.** `an_error_at_bind_must_hold_at_commit` in `crates/tidemark/tests/sessions/savepoints.rs`.

**Cost.** One more call in such a block.
