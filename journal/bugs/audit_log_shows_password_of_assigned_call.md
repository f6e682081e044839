# The audit log has a password that a block passes to a function in an expression

**Found by.** An independent test of the last fixes.

**How it showed.** It is there for `x := f(...)`, `SELECT f(...) INTO` and `EXECUTE 'CALL ...'`.

**Cause.** The log goes by the words of a block.

**Fix.** None yet. Each further word hides more of blocks that set no password, [as `PERFORM` does](audit_log_hides_grant_beside_perform.md). The run should say whether it has set one, and only then should the constants go.

**Cost.** None.

**Test.** `tests/defects/guards/audit_log_shows_password_of_assigned_call.py`, which is expected to fail.
