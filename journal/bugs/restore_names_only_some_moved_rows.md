# A restore named only the first thousand rows that were there twice

**How it showed.** A backup's incomplete rows shared 1,500 ids with another owner's. `restore` named 1,000 of them, and did not say that there were more.
An operator who deleted those still had 500 ids with two rows each (P82).

**Cause.** [The comparison](restore_hides_moved_row_that_is_there_twice.md) came from `retire`, which stops at about a thousand. That is refused until none is left, but a restore that has ended cannot be run again.

**Fix.** `restore` names them all, a thousand to a line.

**Test.** `tests/defects/backups/restore_names_only_some_moved_rows.py`.

**Cost.** The command holds all those ids in memory, and prints them.
