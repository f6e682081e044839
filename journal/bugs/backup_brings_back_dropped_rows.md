# A backup in a cut had rows of a table that had been dropped

**How it showed.** After DROP and CREATE on one side of a cut, a backup had the other side's rows of the old table, and the
restored sequence gave values twice.

**Cause.** The sites were taken to have one schema if their dumps had the same text. A table that is made anew has the same text.

**Fix.** Each site gives a digest of its whole catalog, which has the tables' ids and the sequences' blocks
(`tidemark.schema_state`). The backup starts again, and in the end fails, unless all are equal.

**Test.** `tests/defects/backups/backup_brings_back_dropped_rows.py`;
`the_catalogs_digest_tells_a_table_from_one_that_was_made_anew_in_its_place` in `crates/sql/tests/engine/system.rs`. The script
no longer reaches the digest, since its DROP is now refused in a cut. A change to the roles is not, and
`sites_that_dump_the_same_text_from_other_catalogs_are_not_backed_up_together` in `crates/tidemark/tests/backup/exactness.rs` uses one to
give the sites different catalogs with one dump.

**Cost.** A backup fails for as long as a site lacks any change of the catalog, unless that site is left out with `--without`.
`backup`, `restore` and `load` need nodes of this release.
