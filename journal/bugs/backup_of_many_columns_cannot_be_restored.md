# A backup of 180,000 columns could not be restored

**Found by** an independent test of the operator's tools at large sizes.

**How it showed.** `backup` called it whole, and `restore` could never load a row.

**Cause.** Every load asks `pg_constraint` whether its table refers to itself, and [no catalog could be read](many_tables_make_every_catalog_unreadable.md).

**Fix.** The catalogs answer now. And if that question gets `54000` all the same, the table is taken to refer to itself, which only makes its load slower.

**Siblings.** `load`, `import`, `restore --table` and `retire --lost` ask through the same code.

**Cost.** None.

**Test.** `tests/defects/backups/backup_of_many_columns_cannot_be_restored.py`.
