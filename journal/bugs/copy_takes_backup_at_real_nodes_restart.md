# A copy took over the backup when the real node restarted

Class: loss

**Found by** an independent test of the operator's tools.

**How it showed.** A copy of a cluster ran beside it, and saved nothing. After a restart of the real node, `restore` gave the copy's rows.

**Cause.** The copy looked at the chain at every step, and took a pause in it for a gap.

**Fix.** That of [a copy beside a stopped cluster](copy_saves_over_backup_of_stopped_cluster.md).

**Cost.** The same. A clone of a whole disk does not know that it is a copy.

**Test.** `tests/defects/backups/copy_takes_backup_at_real_nodes_restart.py`.
