# The audit log had a password that a block passed to a procedure

**Found by.** An independent test of the latest fixes.

**How it showed.** `DO $$ BEGIN CALL add_user('bob', 'secret'); END $$` was logged whole.

**Cause.** Constants were hidden only if the block's own text had the word.

**Fix.** They are also hidden if it has `CALL` or `PERFORM`.

**Left.** [A call in an expression or a query](audit_log_shows_password_of_assigned_call.md), which was mended later.

**Cost.** The log lacks the constants of those blocks.

**Test.** `tests/defects/guards/audit_log_shows_password_of_called_procedure.py`.
