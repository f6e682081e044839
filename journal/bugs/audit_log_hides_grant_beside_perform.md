# A `PERFORM` hides the table and the role of a block's dynamic GRANT from the audit log

**Found by.** An independent test of the last fixes.

**How it showed.** The line has the GRANT, without the arguments of its `format`. d35c3701 showed them.

**Cause.** [Our fix](audit_log_shows_password_of_called_procedure.md) hides the constants of each block that calls code.

**Fix.** None yet. See [the opposite mistake](audit_log_shows_password_of_assigned_call.md).

**Cost.** None.

**Test.** `tests/defects/guards/audit_log_hides_grant_beside_perform.py`, which is expected to fail.
