# A restore lost hardened functions and limited roles

**How it showed.** Functions and views made under `search_path = ''` were not restored, nor was a role whose `tidemark.sites`
named a retired port.

**Cause.** The empty path was dumped as `""`, which does not parse. A role's list took only sites in service.

**Fix.** It is dumped as `''`, and mended in older backups. The list takes retired sites, so the role keeps its limit.

**Test.** `tests/defects/backups/restore_loses_limited_roles_and_definers.py`;
`a_backup_that_its_own_release_could_not_restore_comes_back` in `crates/tidemark/tests/backup/exactness.rs`.

**Cost.** None known. A role that names a site which the target has never had is still listed as missing.
