# The audit log showed a password that went to code which the text did not give away

**Found by.** An independent test of the latest fixes.

**How it showed.** In `CREATE TABLE ... AS SELECT pw('...')`, in a block that wrote its bracket as `\x28`, and for a user's function with a built-in's name.

**Cause.** The log guessed from a block's words whether it calls a user's code, and looked at no other statement.

**Fix.** No block is shown with its constants. Nor is any other statement with a bracket that may be a call's. A string of code is opened only if all its escapes are known.

**Siblings.** A trigger that a block fires, `\x27` for a quote, `U&` strings, a function's body, `%s` in `format`, and `CALL` in the statement log.

**Left.** The statement log keeps the arguments in queries and writes, as [`pg_stat_activity` does](activity_shows_password_of_called_procedure.md). Functions there cannot change roles, but a mistaken try is shown.

**Cost.** Many more lines lack their constants, such as a large `DELETE` whose `WHERE` calls a built-in. A function's body is logged without its own.

**Test.** `tests/defects/guards/audit_log_shows_password_that_text_does_not_betray.py`, and a test in `crates/sql/src/outline.rs`.
