# An UPDATE under `tidemark.restoring` took four times the node's memory

**How it showed.** An administrator set `tidemark.restoring`, and gave one value of 25 MB to 79 columns of a table that was marked as having wide rows. A node with 1 GiB grew to 4 GB before the statement got `54000`.

**Cause.** [The fix for a row that was counted twice](restored_row_is_counted_twice.md) left out the check before a write in a restore. In a marked table a restore has no limit on a row's values either, so nothing stopped the copying.

**Fix.** The row is checked against the statement's 256 MiB by itself, apart from what the statement holds already.
That [was not enough](restoring_updates_add_up.md).

**Test.** `tests/defects/memory/restoring_update_exhausts_memory.py`.

**Cost.** None.
