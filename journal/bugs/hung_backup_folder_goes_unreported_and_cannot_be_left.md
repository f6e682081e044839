# Hung backup folder goes unreported and cannot be left

**Found by** an independent test of backups.

**How it showed.** When the backup's folder hangs, as a dead NFS mount does, `status` reports no trouble, and an `apply` of another `to` succeeds but saves nothing.

**Cause.** `object_store` limits no call to a folder.

**Fix.** The saver's reads and writes of an object end after 30 s. Listings still have no limit.

**Cost.** Each such call holds a thread until the mount answers.

**Test.** `tests/defects/backups/hung_backup_folder_goes_unreported_and_cannot_be_left.py`.
