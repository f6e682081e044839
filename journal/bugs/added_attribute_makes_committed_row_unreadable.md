# ADD ATTRIBUTE made a committed row unreadable

**Found by** an independent test of the limits on memory.

**How it showed.** After five attributes were added, a row of 120,000 small elements got `54000` from every read, DELETE and backup.

**Cause.** `revive` filled a stored value up with NULLs, and held the result to the limit for a new value.

**Fix.** It does neither. Rows that were unreadable come back, since their bytes were sound. See [the design](../composite-sizes.md).

**Siblings.** `RENAME VALUE` to a longer label did the same. `ADD ATTRIBUTE` from the top down passed the limit of 16 levels, which now holds for every type that has the changed one.

**Cost.** None for ordinary values.

**Test.** `tests/defects/guards/added_attribute_makes_committed_row_unreadable.py`, `crates/tidemark/tests/backup/composites.rs`, and `changed_types.slt` in `tests/sql` and `tests/sql/tidemark`.
