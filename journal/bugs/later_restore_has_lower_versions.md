# Once a backup's first chain is pruned, a restore has lower `_version`s than an earlier restore had

**Found by** an independent test of the fixes to backups.

**How it showed.** Once a backup's first chain is pruned, a restore has lower versions than an earlier restore had.

**Cause**, by reading: crates/archive/src/inventory.rs, `beginning`: the age counts from the oldest chain that is still there.

**Fix.** Open; none has been tried. The head could keep the first chain's position.

**Test.** `tests/defects/backups/later_restore_has_lower_versions.py`, which is expected to fail.
