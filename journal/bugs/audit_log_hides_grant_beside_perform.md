# A `PERFORM` hides the table and the role of a block's dynamic GRANT from the audit log

**Found by.** An independent test of the last fixes.

**How it showed.** The line has the GRANT, without the arguments of its `format`. d35c3701 showed them.

**Cause.** [Our fix](audit_log_shows_password_of_called_procedure.md) hides the constants of each block that calls code.

**Fix.** The run lists each change of the schema or of roles that it has executed, without any password. The lines of the client's node and of the leader have that list as `executed`.

**Siblings.** A GRANT inside a function that the block calls was never in the log. It is now.

**Cost.** The list ends at 32 KiB. A block that fails has none, and has changed nothing. An answer has one more field, which an earlier release skips.

**Test.** `tests/defects/guards/audit_log_hides_grant_beside_perform.py`.
