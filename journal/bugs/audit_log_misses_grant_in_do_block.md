# The audit log missed a GRANT in a DO block

**Found by** an independent test of the audit log.

**How it showed.** A block that made an administrator left only the leader's line of "a large write".

**Cause.** The log went by a statement's first word.

**Fix.** An answer says whether its statement has written the catalog, and both lines go by that. A block whose text has a word of DDL is logged too, since it may have failed or changed nothing.

**Siblings.** DDL in a function that the block calls.

**Cost.** A block that has such a word only in a string is logged as a change. One that fails in a function's DDL, and has no such word itself, is not.

**Test.** `tests/defects/guards/audit_log_misses_grant_in_do_block.py` fails without the fix.
