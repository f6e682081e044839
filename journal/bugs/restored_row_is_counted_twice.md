# A restore left out an earlier release's row of over 128 MiB in memory

**How it showed.** A backup had a row with six million elements of arrays. `restore` named it and left it out, with `54000`, although it [was to take up to 256 MiB](row_of_arrays_cannot_be_restored.md).

**Cause.** COPY counts its row toward the statement's 256 MiB, and the check before a write counted it again.

**Fix.** In a restore, that check counts the row by itself. At first it counted nothing, which [left no bound](restoring_update_exhausts_memory.md).

**Test.** `tests/defects/backups/restored_row_is_counted_twice.py`.

**Cost.** None.
