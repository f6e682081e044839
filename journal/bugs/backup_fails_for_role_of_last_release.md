# Every backup failed for a role with a setting that is no longer kept

**Found by.** An independent test of upgrades.

**How it showed.** After an upgrade from 9dc97aed, `backup` and `restore --check` said that the role would come back with another definition.

**Cause.** The dump had its `tidemark.direct_connection`, and the rehearsal of the restore dropped it.

**Fix.** The rehearsal leaves that setting out of its comparison, so earlier backups pass too.

**Cost.** None.

**Test.** `tests/defects/recovery/backup_fails_for_role_of_last_release.py`, on a folder and a backup that 9dc97aed stored.
