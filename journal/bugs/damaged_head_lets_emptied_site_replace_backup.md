# Damaged head lets emptied site replace backup

**Found by** an independent test of backups.

**How it showed.** If the small object `head` is damaged, a site that starts on empty disks saves over its backup: `restore` gives an empty cluster, and pruning deletes the real rows.

**Cause.** A damaged `head` was taken for no backup at all.

**Fix.** Without a sound `head`, a site that has a backup saves only if its log goes on from that.

**Cost.** If `head` is lost during a gap, the site needs another `to`.

**Test.** `tests/defects/backups/damaged_head_lets_emptied_site_replace_backup.py`.
