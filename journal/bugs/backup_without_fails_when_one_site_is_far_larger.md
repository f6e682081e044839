# `backup --without` never ended beside one large site

**Found by** an independent test of large tables.

**How it showed.** If one site took ten minutes longer to read than another, the command read everything six times and saved nothing.

**Cause.** It asks each site's block once more at the end. A node ends a block that has been idle for ten minutes.

**Fix.** A site that has been read is asked for a constant once a second until all have. Raising the timeout would have let a backup that hangs keep old versions for good.

**Siblings.** A whole backup needs no block after its site has been read.

**Cost.** None.

**Test.** `tests/defects/limits/backup_without_fails_when_one_site_is_far_larger.py`.
