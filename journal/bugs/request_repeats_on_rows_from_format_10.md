# In format 10, a repeat runs again on rows that a backup took from a copy

Class: wrong. Fixed by a refusal, but for the first day after a migration.

**Found by:** an independent test of [the fix that takes copies](backup_without_port_leaves_out_its_copies.md).

**How it showed:** the nodes ran this release, before `tidemark upgrade`. `backup --without B` had B's writes from a copy. After its restore, B's repeats took effect again. So do those to a group's rows.

**Cause:** in format 10 a request id stays at its site. Receipts need format 11.

**What cannot work:** no survivor has any sign of the id, so the restored site cannot tell a repeat from a new request.
Refusing every unknown id for a day would stop all of the port's applications. Leaving the copies out loses the only rows that are left, and does nothing for groups.

**Fix:** no cluster [works in format 10](../leaving-format-10.md) any more. `restore` refuses an earlier release's backup that has writes of absent sites and no id from a receipt,
until it is a day old or the operator passes `--give-up-request-ids`. Such a backup does not name its format, so one of format 11 in which no absent site had used an id is refused too.

**What is left:** a request that ran in format 10 still has no receipt after the migration. If its port is lost within a day of it, a new backup has the write and no id. Nothing that is stored tells such a write from one that had no id.
A refusal is possible: each site notes the tick at which it left format 10, `tidemark.schema_state` gives that to the manifest, and `restore` waits until a day after it.
That was drafted and not built. It adds a field to the replicated state, which a member of 9dc97aed would lack, and there was no time to check that.

**Test:** `request_repeats_on_rows_from_format_10.py`.
