# A read during a restore found only some rows

Class: wrong

**How it showed.** A count was too low, and a seat that the backup has as sold looked free.

**Cause.** Only writes looked at the table's mark.

**Fix.** Every scan and feed does, so COPY, `pg_dump`, views and functions do too. `tidemark backup` refuses at once, where it used to write the part and fail. Only an administrator's
`tidemark.restoring` reads such a table, and `retire` uses that so that one abandoned `restore --table` cannot block it.

**Cost.** One test of a flag for each scan.

**Test.** `tests/defects/backups/unfinished_restore_shows_some_rows.py`.
