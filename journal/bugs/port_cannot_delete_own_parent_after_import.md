# After an import, no port could delete its own parent row

**Found by** an independent test of the fixes to the tools.

**How it showed.** After `import`, or a key added NOT VALID, no port can delete its own parent row, although no row refers across owners. VALIDATE
does not lift that.

**Cause.** Since [an earlier fix](imported_foreign_key_lets_parents_go.md), a key that is taken on trust crosses between all owners.

**Fix.** The import looks for each child's parent among the file's rows of the same owner. If it finds all, it adds the key as a restore does, with
only the crossings that the copies allow.

**Cost.** It reads both tables once more, and keeps 8 bytes for each parent. One row that crosses still makes all owners cross, as does a key that is
added `NOT VALID` by hand.

**Test.** `tests/defects/tools/port_cannot_delete_own_parent_after_import.py`.
