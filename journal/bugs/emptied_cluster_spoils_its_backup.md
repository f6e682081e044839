# A cluster that began again on empty disks saved its emptiness over its backup

**How it showed.** In an independent review, before any release had it.

**Cause.** It kept its id, which is in the cluster file. Its log did not go on from the saved one, which looked like a gap, so it began a new chain with an empty base. `restore` then made an empty cluster, and succeeded.

**Fix.** The head of a site's backup names the id that was drawn when its log began. A site with another saves nothing there, and `status` says why.

**Test.** `tests/defects/backups/emptied_cluster_spoils_its_backup.py`.
