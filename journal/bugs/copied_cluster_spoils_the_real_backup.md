# Copied cluster spoils the real backup

**Found by** an independent test of backups.

**How it showed.** A copy of a cluster's folder is started for a rehearsal. It saves into the real cluster's backup, and `restore` then gives the rehearsal's rows as the real ones.

**Cause.** The copy took a chain that its log did not continue for a gap, and began another.

**Fix.** A leader that finds the chain still growing begins none, and reports that. A copy that runs while the real cluster is stopped is [another bug](copy_saves_over_backup_of_stopped_cluster.md).

**Cost.** Closing a gap takes up to 5 s longer.

**Test.** `tests/defects/backups/copied_cluster_spoils_the_real_backup.py`.
