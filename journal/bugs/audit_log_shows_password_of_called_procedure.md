# The audit log had a password that a block passed to a procedure

**Found by.** An independent test of the latest fixes.

**How it showed.** `DO $$ BEGIN CALL add_user('bob', 'secret'); END $$` was logged whole.

**Cause.** Constants were hidden only if the block's own text had the word.

**Fix.** They are also hidden if it has `CALL` or `PERFORM`.

**Left.** A block that passes a password to a function in an expression or a query, with neither word, still has it logged. The log goes by the text, and does not learn that a run has set a password.

**Cost.** The log lacks the constants of those blocks.

**Test.** `tests/defects/guards/audit_log_shows_password_of_called_procedure.py`.
