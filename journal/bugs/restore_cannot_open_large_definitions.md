# `restore` could not open tables with large definitions

**Found by** an independent test of the operator's tools at large sizes.

**How it showed.** It never ended, and all tables stayed closed.

**Cause.** It opened 32 tables in one change of the schema, which may have 16 MiB.

**Fix.** If a batch is rejected, its tables are opened one by one.

**Siblings.** Defaults and checks did so already. All else is made one object at a time.

**Cost.** None.

**Test.** `tests/defects/backups/restore_cannot_open_large_definitions.py`.
