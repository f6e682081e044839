# Request ids outlive an abandoned backup

Class: wrong

**Found by:** an independent test of the operator's tools.

**How it showed:** `retire --backup` was cut short, and finished without the backup. A repeat got its first answer, and there was no row.

**Cause:** ids must be loaded before the gathering. The heir took it for granted that the rows without a copy would follow.

**Fix:** the heir confirms a restored id only as far as its copies cover it. After the rows, `retire` sends again, without their provenance, the ids whose writes are all back.
Until then a repeat gets `55T02`, and after the acceptance `55T07`.

**Cost:** those ids are sent twice. An id names layouts and not rows, so one rejected row, or a load by hand, leaves in doubt every request that wrote rows without a copy.
`rejected_row_keeps_ids_from_heir.py` and `backups_ids_come_only_with_its_rows.py` expected the first answer there. They now expect `55T07`, also for the rejected row's own request, which used to be confirmed.

**Later:** [ids without a provenance](old_id_is_confirmed_without_its_rows.md).

**Test:** `ids_outlive_abandoned_backup.py`.
