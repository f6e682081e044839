# A backup of the release before was refused for an ordinary default or name

**How it showed.** `restore` refused the whole backup if a table had `DEFAULT now() AT TIME ZONE 'utc'`, or a column
`system_user`.

**Cause.** Backups hold SQL text, and the new parser needs brackets around such a default and reserves more words.

**Fix.** A statement of a backup in format 1 that does not parse is mended first (`sql/src/dump/a4fe59d/statements.rs`). A table that is
rejected even so is listed, and the others are restored.

**Test.** `tests/defects/backups/earlier_backup_cannot_be_restored.py`; the unit test in `older.rs`.

**Cost.** None known. The bodies of functions are not mended.
