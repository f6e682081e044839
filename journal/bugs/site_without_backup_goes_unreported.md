# A site that saves nothing goes unreported

**Found by** an independent test of the operator's tools.

**How it showed.** `[backup]` was added by restarts, and one site was missed. Nothing could be restored, and `status` said "All is well".

**Cause.** `status` looked at each site's backup by itself, and passed over a site that had none.

**Fix.** Each site reports its `to` and a fingerprint of its key, and `status` lists them if they differ. The key file's path would not do, since each machine has its own file.

**Cost.** None. Two machines' own disks under one `file://` path still look alike.

**Test.** `tests/defects/backups/site_without_backup_goes_unreported.py`.
