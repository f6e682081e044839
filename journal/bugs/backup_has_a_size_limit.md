# A large site could not be backed up

**How it showed.** Every backup failed with `54000` once a site had enough rows.

**Cause.** All of a site's pages were read in one block, and a session keeps at most 128 MiB of a block's statements.

**Fix.** After 4 MiB of statements the reader opens a new block at the same position, on a new connection, and only then closes
the old one (`backup/reader.rs`). It checks that the catalog's digest has not changed in between.

**Test.** `tests/defects/backups/backup_has_a_size_limit.py`.

**Cost.** One more login for about every 4,000 pages. In a development build, the command's peak memory was 33 MiB for 100,000 rows of about 200
bytes, and 32 MiB for 1,600,000.
