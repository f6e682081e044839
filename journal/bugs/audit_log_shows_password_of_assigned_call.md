# The audit log has a password that a block passes to a function in an expression

**Found by.** An independent test of the last fixes.

**How it showed.** It is there for `x := f(...)`, `SELECT f(...) INTO` and `EXECUTE 'CALL ...'`.

**Cause.** The log goes by the words of a block.

**Fix.** A block is shown without its constants if it may run any other code: by a call in any place, `CALL` or `EXECUTE`. [What it has run](audit_log_hides_grant_beside_perform.md) is logged beside it.

**What failed.** The plan was to let the run say whether it had set a password. That would show the password of a block that fails first, or that skips `add_user` since the role exists. And the statement log is written before the run.

**Siblings.** Qualified and quoted names, and an `EXECUTE` of a text that is put together.

**Cost.** More blocks lack their constants, also in the statement log. The test of a block's words still [let some through](audit_log_shows_password_that_text_does_not_betray.md), and has gone.

**Test.** `tests/defects/guards/audit_log_shows_password_of_assigned_call.py`, and a test in `crates/sql/src/outline.rs`.
