# A large site could not be backed up

**How it showed.** Every backup failed with `54000` once a site had enough rows.

**Cause.** All of a site's pages were read in one block, and a session keeps at most 128 MiB of a block's statements.

**Fix.** After 4 MiB of statements the reader opens a new block at the same position, on a new connection, and only then closes
the old one (`backup/reader.rs`). It checks that the catalog's digest has not changed in between.

**Test.** `tests/defects/backups/backup_has_a_size_limit.py`.

**Cost.** One more login for about every 4,000 pages. Memory does not grow with the rows. In a development build, with rows of about
200 bytes and a node with a budget of 256 MiB:

| rows | the command's peak | the node's own memory before | and at most during the backup |
| --- | --- | --- | --- |
| 200,000 | 36 MiB | 63 MiB | 87 MiB |
| 800,000 | 34 MiB | 109 MiB | 109 MiB |
| 3,200,000 | 34 MiB | 142 MiB | 142 MiB |
