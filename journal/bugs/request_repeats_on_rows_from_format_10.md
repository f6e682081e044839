# In format 10, a repeat runs again on rows that a backup took from a copy

Class: wrong. Fixed by a refusal.

**Found by:** an independent test of [the fix that takes copies](backup_without_port_leaves_out_its_copies.md).

**How it showed:** the nodes ran this release, before `tidemark upgrade`. `backup --without B` had B's writes from a copy. After its restore, B's repeats took effect again. So do those to a group's rows.

**Cause:** in format 10 a request id stays at its site. Receipts need format 11.

**What cannot work:** no survivor has any sign of the id, so the restored site cannot tell a repeat from a new request.
Refusing every unknown id for a day would stop all of the port's applications. Leaving the copies out loses the only rows that are left, and does nothing for groups.

**Fix:** no cluster [works in format 10](../leaving-format-10.md) any more. `restore` refuses an earlier release's backup that has writes of absent sites and no id from a receipt,
until it is a day old or the operator passes `--give-up-request-ids`. Such a backup does not name its format, so one of format 11 in which no absent site had used an id is refused too.

**That left the first day after a migration.** A request that ran in format 10 still has no receipt. If its port is lost within a day, a new backup has the write and no id,
and so has the heir after `retire --lost`, which nobody had noted. Both commands now refuse, so they must know when the cluster left that format.

| option | verdict |
| --- | --- |
| Note the tick of the migration's event. | A member of 9dc97aed applies that event too, and would save its state without the note. Nor had that release noted its own `upgrade`. |
| Take the position of the decree. | A decree has the position of the last change of the schema, which may be months old. The first draft did this. |
| Look for the survivors' own ids without a provenance. | They may have had no request that day. |
| **Note the decree of format 12, which comes later, and which only this release applies.** | Chosen. Until then the answer is "now". |

Alone that would hold up every cluster of format 11. But only a table from format 10 can have such rows, and a younger one shows in the catalog: its history starts with its own serial.
One whose history has begun anew counts as old. The price is one needless flag, until a day after `upgrade`.

**Tests:** `request_repeats_on_rows_from_format_10.py`, and `a_port_is_not_replaced_while_its_requests_from_format_10_could_run_again` in `tests/stored`, on requests that d253b174 answered.
