# A restore left out a row that was too long for several indexes

**How it showed.** A row had two arrays of a million elements, and five indexes on both had failed because of it. The backup succeeded. `restore` rejected the row with `54000`, said so, and exited with 1.

**Cause.** [The fix for long index entries](long_index_entries_exhaust_memory.md) counts them toward a statement's 256 MiB before they are made. That error names no index, so `restore` did not know that it should postpone any.

**Fix.** A restore's COPY does not count them. It cuts each entry that is too long down to 8 KiB as soon as it is made, so it holds only one whole at a time, and is refused with the name of the index.

**Test.** `tests/defects/backups/row_too_long_for_many_indexes_is_not_restored.py`.

**Cost.** None.
