# In format 10, a repeat runs again on rows that a backup took from a copy

Class: wrong. Open.

**Found by:** an independent test of [the fix that takes copies](backup_without_port_leaves_out_its_copies.md).

**How it showed:** the nodes ran this release, before `tidemark upgrade`. `backup --without B` had B's writes from a copy. After its restore, B's repeats took effect again. So do those to a group's rows.

**Cause:** in format 10 a request id stays at its site. Receipts need format 11.

**No fix is possible:** no survivor has any sign of the id, so the restored site cannot tell a repeat from a new request. Sending receipts in format 10 would break the upgrade gate.
Refusing every unknown id for a day would stop all of the port's applications. Leaving the copies out loses the only rows that are left, which is worse, and does nothing for groups.

**Test:** `request_repeats_on_rows_from_format_10.py`, an expected failure.
