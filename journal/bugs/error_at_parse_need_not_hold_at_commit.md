# An error at Parse, under a savepoint, was not checked at COMMIT

**How it showed.** A block was told that a table did not exist, went on from its savepoint, and committed its writes after the
table had been made. In a query string the same block got `40001`.

**Cause.** Only calls are replayed, and a statement that fails at Parse never became one.

**Fix.** Under a savepoint, an error of class 42 or 3F at Parse adds a call that only compiles the statement
(`Input::FailedCompilation`). Its error is kept like any other. [Two gaps](early_error_need_not_hold_at_commit.md) were closed later, and [a third](literal_error_need_not_hold_at_commit.md).

**Test.** `an_error_at_parse_must_hold_at_commit` in `crates/tidemark/tests/sessions/savepoints.rs`.

**Cost.** A new kind of call in a program. For a bad value at Bind, see [error_at_bind_need_not_hold_at_commit](error_at_bind_need_not_hold_at_commit.md).
