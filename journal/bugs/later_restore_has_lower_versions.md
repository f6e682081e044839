# Once a backup's first chain is pruned, a restore has lower `_version`s than an earlier restore had

**Found by** an independent test of the fixes to backups.

**How it showed.** Once a backup's first chain is pruned, a restore has lower versions than an earlier restore had.

**Cause**, by reading: crates/archive/src/inventory.rs, `beginning`: the age counts from the oldest chain that is still there.

**Fix.** The age counts from the earliest founding of any site, which each `head` already had, since a stream's id begins with a time. A removed site's `head` is no longer pruned.

**Cost.** One small object stays for each removed site.

**Test.** `tests/defects/backups/later_restore_has_lower_versions.py`.
