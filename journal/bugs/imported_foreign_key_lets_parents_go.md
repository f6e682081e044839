# An imported foreign key let parents go

**Found by** an independent test of SQL.

**How it showed.** After `import --owner-column`, a parent that another port's rows referred to could be deleted. So it could under a key that was
added `NOT VALID` or on trust.

**Cause.** A DELETE looks for children only among a key's crossings, which came from the copies alone. Rows that were there before the key needed no
copy.

**Fix.** Each owner that may have such unchecked rows crosses to every owner of the parent. A restore is exempt, since its backup lists the crossings.

**Cost.** Such a DELETE gets `55T03` without copies of the children, even if no child is at another owner. An import [looks in its file](port_cannot_delete_own_parent_after_import.md)
for that. A key that an earlier release made [is surveyed](earlier_imported_key_lets_parent_go.md) at the upgrade.

**Test.** `tests/defects/sql/imported_foreign_key_lets_parents_go.py`.
