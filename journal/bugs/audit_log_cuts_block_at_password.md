# The audit log cut a `DO` block off at the word PASSWORD

**Found by.** An independent test of the fixes to rights and PL/pgSQL.

**How it showed.** It hid the GRANT that followed, and showed a password that was declared before.

**Cause.** A text that may give a password is cut off there, which suits one statement.

**Fix.** A block that has that word is logged whole, with every constant hidden.

**Cost.** The texts that such a block executes are constants, and so are hidden too.

**Test.** `tests/defects/guards/audit_log_cuts_block_at_password.py`.
