# A key that an earlier release imported lets a parent go

**Found by** the author of the fix for new imports.

**How it showed.** A parent was deleted although another port's row referred to it. It repeats with d253b174's `import`, and then an upgrade.

**Cause.** [The fix](imported_foreign_key_lets_parents_go.md) adds crossings when a key is made. The keys that are stored already lack them.

**Fix.** Only for the restore of a folder. That now looks in every backup's rows for the owners that refer to each other, as it did for a4fe59d's.
A cluster that is upgraded in place, or restored from a continuous backup, has no fix yet.

The catalog does not say whether a key was taken on trust, and the parent's site does not hold the children. To distrust every
older key would give `55T03` to each port that deletes its own parent, in clusters that never imported anything; [that was a
bug](port_cannot_delete_own_parent_after_import.md) even for imports alone. A fix needs each site to look through its own children at the upgrade, and
to report the crossings that it finds. Until then, drop the key and add it again `NOT VALID`.

**Cost.** A restore reads the tables of each key that may cross once more. If the key does not name the parent's owner, it keeps a hash for each parent.

**Test.** `tests/defects/sql/earlier_imported_key_lets_parent_go.py`, which is expected to fail, and
`tests/defects/backups/restore_keeps_hole_of_imported_key.py`.
