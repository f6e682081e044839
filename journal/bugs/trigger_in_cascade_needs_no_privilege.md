# A BEFORE trigger that a cascade fired could use every table

**Found by** an independent test of triggers and privileges.

**How it showed.** A role that may only delete was shown a salary by the trigger of a child table.

**Cause.** A foreign key's action runs on a machine of its own with no grantee, and its BEFORE triggers ran there.

**Fix.** That machine keeps the rights of the statement that caused it, and each trigger runs with those.

**Siblings.** A cascade inside a definer function gave its triggers the session's `current_user`. The action's own defaults and checks have the owner's rights, and now say so.

**Cost.** A limited role needs the privileges of such a trigger, as it did for an AFTER trigger. PostgreSQL 15 runs it as the owner.

**Test.** `tests/defects/guards/trigger_in_cascade_needs_no_privilege.py` fails without the fix. `crates/tidemark/tests/sessions/other_rights.rs` has the siblings.
