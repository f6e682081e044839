# `retire --backup` could not load related tables

**How it showed.** It stopped at a table whose parent had a later name, or whose owner was outside its key.

**Cause.** It loaded the tables by name, with every constraint in force.

**Fix.** Parents come first. Rejected rows are tried again for as long as any other is taken, which covers a table that refers to
itself. A table that refuses given ids accepts them while it is loaded.

**Test.** `tests/defects/backups/retire_cannot_load_backup.py`;
`a_lost_site_gets_back_rows_whose_parents_come_later_and_a_backup_says_what_is_unaccepted` in
`crates/tidemark/tests/backup/exactness.rs`.

**Cost.** If the command is killed in such a table, `tidemark.accepts_ids` stays on until it is run again. Rows that today's
constraints reject are listed and not loaded. So are rows that refer to each other across batches in a circle, and the rest of a
table after 1,000 rejections.
