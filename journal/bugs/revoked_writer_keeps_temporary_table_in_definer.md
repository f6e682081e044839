# A demoted writer kept its temporary tables, and definer functions used them

**Found by** an independent test of roles and temporary tables.

**How it showed.** After `REVOKE tidemark_writer`, a role booked past its credit limit and read a new salary, through tables that it had made before.

**Cause.** Only the making of a temporary table was kept from a limited role.

**Fix.** That of [the default that ran as the administrator](temporary_default_runs_as_administrator.md), which goes by the rights in force at each call.

**Siblings.** See there.

**Cost.** See there.

**Test.** `tests/defects/guards/revoked_writer_keeps_temporary_table_in_definer.py` fails without the fix.
