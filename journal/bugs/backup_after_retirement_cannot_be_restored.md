# No backup could be restored once a table's home had been retired

**How it showed.** `restore` stopped at the first table whose home was a retired port, before it had loaded any row.

**Cause.** The dump names the retired port, which still owns the rows, and `CREATE TABLE` took only a site in service as a home.

**Fix.** A retired site is accepted as a home, and in a role's `tidemark.sites` (`Placement::site_ever_named`). Its heir writes
the rows.

**Test.** `tests/defects/backups/backup_after_retirement_cannot_be_restored.py`;
`a_backup_that_its_own_release_could_not_restore_comes_back` in `crates/tidemark/tests/backup/exactness.rs`.

**Cost.** None known. A new table may now be given a retired home too.
